# `down` on a copy of a folder killed the original's nodes

- **Harm:** misleads
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `OperatingTest.aCopyOfAFolderTouchesNeitherTheOriginalsNodesNorItsFiles`

## How it showed
`down --dir COPY` exited with 0, and the original was dead.

## Cause
Processes were matched against the ids and paths in `cluster.json`, which a copy shares.

## Fix
A node belongs to the cluster whose folder is its working folder, as the same file. That holds after a rename and through a link.
