# A rename there and back drops a disk's note

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to shared disks
- **Test:** `KnownDisksTest.aDiskIsNotForgottenWhenItsParentIsRenamedAndBack`
- **Open:** no fix was tried, for lack of time

## How it showed

Under `daybreak up`, a table's folder with a disk below it was renamed, and renamed back 2.5 s later. After an unmount a count gave 10 of 17 rows, not 503.

## Cause

The rename passes for [a mount point that went with its parent](removed-parent-of-mount-point-blocks.md). Where `/` is allowed, only a job notes the disk again.

## Fix

None yet. To undo that rule would block a folder for good once its mount point has gone with its parent.
