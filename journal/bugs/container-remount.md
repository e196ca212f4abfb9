# A container's bare mount point is taken for the disk once it is written to

- **Harm:** lost data
- **Found by:** an independent tester (a model), trying the later fixes to the coordinator
- **Test:** `KnownDisksTest.aBareMountPointOfAContainerIsStillMissedOnceItHasBeenWrittenTo`, `noStrayFileMakesTheMountUnderADiskPassForIt`

## How it showed

Under load and brief `umount -l`, jobs failed falsely or as `OUTCOME_UNKNOWN`, and the real disk was refused once it was back. With the tester's own `mkdir`
in place of the race, an append succeeded on the bare mount point.

## Cause

`Sighting.admits` takes a folder at the same depth of mounts for a replacement if it changed after the sighting. A call that is under way makes a folder there, and so changes it.

## Fix

The rule is that a place is used only while the node sees each noted folder that it lies in or reaches, and that a note changes only on a sign that no
missing or hidden disk can give. A time of change is no such sign. So another folder is now believed only if:

- it is mounted further down;
- the noted one had no file, and the new one lies on no fewer mounts. In a container the bare mount point may have been noted first;
- both are plain folders within the very same parent, and the new one changed since.

A disk with files is never replaced unasked. A note is also taken back if the mount changed while it was made.

To refuse folders that were once seen bare, as the tester suggested, was not built: the first look may come after the write. Nor will a time of birth do alone,
since the leader makes folders below the bare mount point too, and NFS may have none.

On real processes, with about 50 `umount -l` in 50 s over a bind mount, 123 of 291 submissions went wrong and the disk was then refused. Now 463 of 463 succeed, with the right rows.

It costs an operator's step, which the message names, when a disk or a container's volume is replaced, or an allowed folder is made anew with its parent.
A node that has only ever seen the bare mount point still passes for one with an empty disk, if the nodes that have that disk see it on a single mount too.
