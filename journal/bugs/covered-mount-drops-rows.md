# A disk that a later mount hid was not missed

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the later fixes to the coordinator
- **Test:** `KnownDisksTest.aDiskThatALaterMountHidesIsMissed`, `theTopOfAnotherDiskOfItsKindDoesNotPassForIt`

## How it showed

A table had a disk below it. A count gave 10 of 17 rows after a mount over that disk's parent, a tmpfs over a tmpfs, or a bind mount over a bind mount.

## Cause

In the first case the mount point seemed removed. In the second the tops of both disks had one inode. In the third the newer folder [passed for a replacement](container-remount.md).

## Fix

The table of mounts is read as the tree that it is, so a hidden mount is neither present nor removed. A folder with the noted inode that is mounted at another depth,
or on another number of mounts, must have the noted time of birth too. That time is not asked for otherwise: a tmpfs would then block its pool after each reboot.
Device numbers were no choice, as they differ between nodes and boots.

Where a file system keeps no time of birth, its top [can still be mistaken](other-disk-passes.md) for another's of its kind. So can [some disks that are mounted instead of one of their kind](other-disk-passes.md), not over it.
