# A container's bare mount point is taken for the disk once it is written to

- **Harm:** lost data
- **Found by:** an independent tester (a model), trying the later fixes to the coordinator
- **Test:** `KnownDisksTest.aBareMountPointOfAContainerIsStillMissedOnceItHasBeenWrittenTo`
- **Open:** not tried

## How it showed

Under load and brief `umount -l`, jobs failed falsely or as `OUTCOME_UNKNOWN`, and the real disk was refused once it was back. With the tester's own `mkdir`
in place of the race, an append succeeded on the bare mount point.

## Cause

`Sighting.admits` takes a folder at the same depth of mounts for a replacement if it changed after the sighting. A call that is under way makes a folder there, and so changes it.

## Fix

None yet. The tester suggests never admitting a folder that was once seen to be bare.
