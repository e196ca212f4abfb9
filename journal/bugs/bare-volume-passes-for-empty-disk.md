# A container's bare mount point passes for an empty disk

- **Harm:** lost data
- **Found by:** the author of the fix of `container-remount`, by reasoning
- **Test:** `SharedDisksTest.nothingPassesForADiskEvenIfNoJobHasUsedIt`

## How it showed

On real processes, a pool noted an empty bind mount, and started again with another empty folder bound there. An output succeeded in that folder, and the first was then refused.

## Cause

An empty mount may itself have been the bare mount point, so any other on as many layers replaces it. One with stray files, or within a volume at that disk's own mount point, also replaces [a disk further up](empty-volume-replaces-disk-further-up.md).

## What 0.3.0 did

A note now says whether its file system was a network's (NFS, SMB, Ceph, Lustre) or a machine's own (ext4, XFS, Btrfs, ZFS, tmpfs, overlay). A machine's own folder with another inode
never passes for a network disk, and an empty one's note yields to such a disk. The disk's server has the same inode, and passes. It costs the manual's step when a local disk replaces a network one.
This was tried with tables of mounts only: no network file system was mounted.

For two of one kind there is no fix. "The disk, then a bare volume" and "a bare volume, then the disk" give the pool the same two sightings, so a rule that refuses the second in one refuses it in the other.
To believe the first would send every output to the node that lacks the disk, whenever that starts first.
A mark that the pool writes would land on the bare one just the same. The operator would have to name the disk, which is a new setting.

## Fix

[The operator marks disks](../disk-markers.md). A bare volume has no marker.
