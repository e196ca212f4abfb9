# An allowed folder below a mount point is not always noted

- **Harm:** lost data
- **Found by:** an independent tester (a model), the operator's tools
- **Test:** `SharedDisksTest.anAllowedFolderOnADiskThatIsMountedFurtherUpIsMissedToo`

## How it showed

With a disk at `/mnt/nfs` and `/mnt/nfs/lake` allowed, an output succeeded below the bare mount point. Before the unmount, `disks` had been deleted, or the disk was mounted or filled after the start.

## Cause

Such a folder was looked at only at the start and by jobs, and was noted only with a file. [The look for a first file](followers-stray-file-takes-outputs.md) had covered that until it was undone.

## What 0.3.0 did

An empty folder is noted too, unless it lies on the root file system. That mends the disk that is filled after the start.
It costs the manual's step if an empty folder is moved from a disk to one further up.

For the other two cases, each coordinator looked again when the mount that holds the folder changed, or its note had gone.
That let [a follower's bare folder take the disk's place](bare-follower-deposes-healthy.md), and was undone.

## Fix

[The operator marks disks](../disk-markers.md). The marker lies in the allowed folder, wherever its disk is mounted.
