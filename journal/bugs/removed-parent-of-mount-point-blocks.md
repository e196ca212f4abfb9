# A folder that once held a mount point got 503 for good

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to shared disks
- **Test:** `KnownDisksTest.aMountPointThatGoesWithItsParentIsRemovedToo`, `aMountPointThatGoesWithAnUnnotedDiskAboveItIsNotRemoved`

## How it showed

Under `daybreak up`, on the root file system, a disk at `proj/raw` was unmounted, and `proj` was deleted or renamed and made again. Every job on it got 503. 0.2.0 answered.

## Cause

With no noted folder above it, a mount point counted as removed only while its old parent was there.

## Fix

It also counts as removed on a node that has seen it, while its path still lies on the mount that held it then. A missing parent alone is no such sign: an outer
disk that nobody has noted takes it along too.

That memory is the process's. A mount point that goes with its parent while the pool is down still needs `disks` deleted, as the manual says.
