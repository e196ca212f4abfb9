# A rename there and back drops a disk's note

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to shared disks
- **Test:** `KnownDisksTest.aDiskIsNotForgottenWhenItsParentIsRenamedAndBack`, `norIfItIsUnmountedAndThePoolRestartsMeanwhile`, `aMountPointThatCameBackWithItsParentCanStillBeRemoved`, `aNewFolderWithTheInodeOfTheOldParentBringsNoDiskBack`

## How it showed

Under `daybreak up`, a table's folder with a disk below it was renamed, and renamed back 2.5 s later. After an unmount a count gave 10 of 17 rows, not 503.

## Cause

The rename passes for [a mount point that went with its parent](removed-parent-of-mount-point-blocks.md). Where `/` is allowed, only a job notes the disk again.

## Fix

A note whose mount point goes with its parent is kept in `disks`, among the last 1,000 that are away. It holds up nothing until that parent is back at its path.
The parent is known by its inode and its age, since a new folder may be given a deleted one's inode. Where a file system keeps no time of birth, the parent must not have been
written to, or the disk must be mounted there. Each coordinator looks at those paths once a second, and a job at the ones that it reaches.

To keep the note while the disk is mounted elsewhere was rejected: a new folder under the old name would get 503 for good. So was a memory in the process, which a restart loses.
Under its new path, a renamed disk is still noted only at its first use there.
