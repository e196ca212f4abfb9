# After `disks` was deleted, a follower's bare folder was noted in place of the disk

- **Harm:** lost data
- **Found by:** an independent tester (a model), the fixes to shared disks and Airflow
- **Test:** `KnownDisksTest.aFollowersBareVolumeAboveAFolderIsNotNotedOnceTheRecordIsDeleted`

## How it showed

`nfs/lake` was allowed, on a disk at `nfs`. One follower had a bare volume there, with a stray file. Once `disks` was deleted, the healthy coordinators handed over to it, and an output landed in its volume.
With an empty folder on a partition of its own, its note stood instead, and the output was lost when it came to lead.

## Cause

[A fix](folder-on-a-disk-is-not-noted.md) had every coordinator look at such a folder again once its note had gone. A look that fails is repeated each second, and the others read the record every 30 s.
So the node without the disk wrote the new note first.

## Fix

That look is undone, which reopens two cases of that bug. One of them loses the same output as the empty folder did here, for want of any note.

Two narrower changes were weighed and not built. To bar only a follower that had been refused leaves one whose volume had passed for an empty disk.
To let only the leader look has a bare leader shut the disk out with no job on that folder. The look at mount points themselves has [the same race](bare-volume-is-noted-first.md).
