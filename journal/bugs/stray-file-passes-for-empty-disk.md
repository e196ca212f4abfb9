# A file in a bare mount point made the pool refuse the real, empty disk

- **Harm:** lost data
- **Found by:** an independent tester (a model), trying the fixes to shared disks
- **Test:** `SharedDisksTest.nothingPassesForADiskEvenIfNoJobHasUsedIt`

## How it showed

The allowed folder was a mount point on a file system other than the root, and held a file `NOT_MOUNTED`. The machine that lacked the new, empty disk started first.
A leader that had the disk handed over, and an output succeeded on the bare mount point.

## Cause

The bare folder was noted with a file. [The fix for a container's empty volume](empty-volume-replaces-disk-further-up.md) then took the real disk for such a volume.

## What 0.3.0 did

That rule now holds only on a node that has no mount where the noted folder's was. One that has it, and a further one on top, takes the empty disk, as it did before that fix.
The disk's first file then replaces the note. It costs a read of the table of mounts when a folder is not the noted one, and [an empty volume within another volume](bare-volume-passes-for-empty-disk.md) passes again.

To undo the rule was the other choice. Its bug is worse: it loses outputs for a disk in use, needs no stray file, and locks the real disk out.
The rest was not mended, since a folder with files and an empty mount in its place look the same whichever of the two is the shared one.

The tests show this. `anEmptyDiskIsTakenThoughAMachineWithOtherMountsNotedItsMountPoint` and `anEmptyVolumeDoesNotPassForAFolderOnADiskThatIsMountedFurtherUp` give the pool the same kind of sightings, and want opposite answers.
So do `aBareMountPointWithAFileDoesNotPassForAnEmptyDisk` and `anEmptyDiskIsTakenThoughItsBareMountPointWasNotedWithAFile` beside `anEmptyVolumeWithinAnotherDoesNotPassForADiskThatIsMountedFurtherUp`.
To refuse both folders would stop every pool that mounts a new disk over a marker file. To let an empty network disk overrule a local folder with files was not built: it would let any passing mount lock out a folder that is in use.

## Fix

[The operator marks disks](../disk-markers.md). A stray file is no marker.
