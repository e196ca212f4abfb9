# A cloned machine forgot a disk that it never had

- **Harm:** lost data
- **Found by:** an independent tester (a model), trying the fixes to shared disks
- **Test:** `KnownDisksTest.aCloneDoesNotForgetADiskThatWasAddedToAnEmptyFolder`

## How it showed

A disk was mounted below an empty allowed folder on two of three machines, whose own folders had equal inodes. When the third led, an output succeeded on its own disk.

## Cause

The empty folder was not noted, and with no note above it the parent's inode alone showed that a mount point had been removed.

## Fix

That will do only where `/` is allowed, which is taken for one machine's pool. Elsewhere the node must [have seen the mount point](removed-parent-of-mount-point-blocks.md).
On real processes the third machine now hands over. Clones in a pool that allows `/` [were mended later](clone-forgets-disk-below-root.md).
