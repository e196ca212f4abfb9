# A stray file on a follower moved the pool's outputs there

- **Harm:** lost data
- **Found by:** an independent tester (a model), trying the fixes to shared disks
- **Test:** `KnownDisksTest.aFileThatComesToAFollowersBareVolumeDoesNotLockTheDiskOut`

## How it showed

A pool ran with a still empty disk. A program wrote a file on a follower that lacked it. The leader then refused the real disk and handed over, and an output succeeded on that follower's own disk.

## Cause

Every coordinator [looked for a disk's first file](filled-disk-stays-noted-as-empty.md) once a second, and the first to see one was believed.

## Fix

That look is undone, which opens its bug again. That one needs the node without the disk to lead. The look also kept an idle coordinator busy on a disk with many empty folders.
A stray file that is there when the follower starts, or looks at its mounts anew, [still misleads the pool](stray-file-passes-for-empty-disk.md).
