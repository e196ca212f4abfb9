# `up` took the nodes of a deleted folder for a new cluster's

- **Harm:** misleads
- **Found by:** an independent tester (a model), of the fixes to the core
- **Test:** `OperatingTest.theNodesOfADeletedFolderAreStoppedAndNotAdopted`

## How it showed
After `rm -rf` of a running cluster's folder, `up` there started nothing and failed with a bare exception.

## Cause
The fix of `interrupted-up-orphans-nodes` adopts whatever runs in the folder.

## Fix
`up` makes no new cluster where nodes run, and says to run `down`, which stops them.
