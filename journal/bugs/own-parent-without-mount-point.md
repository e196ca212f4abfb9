# A machine that never had a mount point forgot its disk

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the later fixes to the coordinator
- **Test:** `KnownDisksTest.aMachineThatNeverHadAMountPointDoesNotForgetItsDisk`

## How it showed

A replaced coordinator had not yet made the folder of one of two disks. A glob over both succeeded with 10 of 17 rows.

## Cause

The fix of `removed-mount-point-still-blocks` took a missing mount point for one that was removed on purpose. That holds only if the folder above it is shared,
and the fix of `own-parent-folder-refused` let that be each machine's own.

## Fix

A disk is forgotten only by a node that sees the very folder that was noted above it. Any other misses the disk.
