# A disk that is mounted instead of another passes for it

- **Harm:** wrong answer
- **Found by:** the author of the fix of `container-remount`, by reasoning
- **Test:** `SharedDisksTest.nothingPassesForADiskEvenIfNoJobHasUsedIt`

## How it showed

An empty ext4 disk was mounted in the place of one below a table. A count gave 10 of 17 rows. With another disk mounted above the allowed folder, it gave that disk's 3.

## Cause

The tops of all disks of one kind have the same inode, and their ages were compared only if they were mounted otherwise.

## What 0.3.0 did

The age of a disk's top is compared too, if it had files and both nodes see it as ext4, XFS, Btrfs or ZFS. The first case now gets 503. Only ext4 was really mounted.
It costs the manual's step when such a disk is replaced or formatted anew.

To compare every age would stop a pool after each reboot with a tmpfs, and where only some nodes of a network disk are given one. A plain folder's age shows nothing,
since it may be made anew. A mark on each disk would tell, but disks may be read-only.

A machine's own disk [no longer passes for a network one](bare-volume-passes-for-empty-disk.md). The other signs in the table of mounts were weighed and not built, since each would refuse the right disk:
one export has several names (a host's aliases, a failover address, the paths of NFS 3 and 4), and devices are numbered anew at each boot.

## Fix

[The operator marks disks](../disk-markers.md). Another disk has another id, or none.
