# A cloned machine could forget a disk in a pool that allows `/`

- **Harm:** lost data
- **Found by:** the author of the fix of `clone-forgets-added-disk`, by reasoning
- **Test:** `KnownDisksTest.aCloneDoesNotForgetADiskWhereEveryFolderIsAllowed`, `aPoolOfOneMachineForgetsAMountPointThatWasRemovedWhileItWasDown`

## How it showed

In a test, a node that had never had a noted disk's mount point, but had a parent folder of the same inode, dropped the note and took an output there.

## Cause

Where `/` is allowed no folder above the disk is noted, and the pool is [taken for one machine's](clone-forgets-added-disk.md). The parent's inode then shows that the mount point was removed.

## Fix

A pool is taken for one machine's only if all its coordinators are on loopback, as under `daybreak up`. In any other, a node must have seen a mount point to find it removed.
There, one that is removed while the pool is down now needs `disks` deleted, as in pools that allow only their shared folders. The clone was tried with tables of mounts only.

The parent's last change was the other sign at hand. A clone's is older than the note only until something else is made in that folder.
