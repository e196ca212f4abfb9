# An allowed folder below a mount point was not noted

- **Harm:** lost data
- **Found by:** an independent tester (a model), the operator's tools
- **Test:** `KnownDisksTest.aFolderOnADiskIsNotedAgainOnceTheRecordIsDeleted`, `aFolderIsNotedWhenADiskIsMountedAboveItAfterTheStart`, `anEmptyFolderOnADiskIsKnownToo`, `anotherDisksNoteMakesNoFollowerBelieveAStrayFile`

## How it showed

With a disk at `/mnt/nfs` and `/mnt/nfs/lake` allowed, an output succeeded below the bare mount point. Before the unmount, `disks` had been deleted, or the disk was mounted or filled after the start.

## Cause

Such a folder was looked at only at the start and by jobs, and was noted only with a file. [The look for a first file](followers-stray-file-takes-outputs.md) had covered that until it was undone.

## Fix

A coordinator looks again when the mount that holds the folder changes, or its note has gone. It does not at any other change of `disks`, since a follower might then believe a stray file.
An empty folder is noted too, unless it lies on the root file system. All three cases now get 503.

It costs a read of `disks` every 30 s on each coordinator with an allowed folder, and the manual's step if an empty folder is moved from a disk to one further up.
