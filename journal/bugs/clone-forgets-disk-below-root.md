# A cloned machine can forget a disk in a pool that allows `/`

- **Harm:** lost data
- **Found by:** the author of the fix of `clone-forgets-added-disk`, by reasoning
- **Test:** `KnownDisksTest.aCloneDoesNotForgetADiskWhereEveryFolderIsAllowed`
- **Open:** no sign is known that tells a clone from the machine itself

## How it showed

In a test, a node that had never had a noted disk's mount point, but had a parent folder of the same inode, dropped the note and took an output there.

## Cause

Where `/` is allowed no folder above the disk is noted, and the pool is [taken for one machine's](clone-forgets-added-disk.md). The parent's inode then shows that the mount point was removed.

## Fix

None was tried. To ask that the node has seen the mount point, as elsewhere, would block a folder on a laptop whose mount point was removed while the pool was down.
