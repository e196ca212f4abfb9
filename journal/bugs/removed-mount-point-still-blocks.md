# A job below a removed mount point never ended

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to mounts and commits
- **Test:** `KnownDisksTest.aMountPointThatWasRemovedCanBeMadeAgainAsAPlainFolder`

## How it showed

The manual's remedy for a disk that has gone is to remove its mount point. A job that then wrote there stayed `running`, and leader after leader handed over.

## Cause

The fix of `bare-mount-point-is-empty-table` passed over a mount point that had gone, and never forgot it. The job's own upload made the folder again, which then looked like the bare mount point.

## Fix

A disk is forgotten when its mount point is found to have gone.
