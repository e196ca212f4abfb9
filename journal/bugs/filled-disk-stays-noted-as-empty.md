# A disk that was empty at the start stayed noted as empty

- **Harm:** lost data
- **Found by:** an independent tester (a model), trying the fixes to shared disks
- **Test:** `SharedDisksTest.nothingPassesForADiskEvenIfNoJobHasUsedIt`

## How it showed

Another program filled a disk after the pool had started. Before any job used it, a machine with an empty volume in its place led, and an output succeeded there.

## Cause

Only a job's use brought a note up to date, and [a bare volume passes for an empty disk](bare-volume-passes-for-empty-disk.md).

## What 0.3.0 did

Each coordinator looked once a second for a first file on each such disk. That was undone, since [a stray file on a follower then locked the real disk out](followers-stray-file-takes-outputs.md).

A folder on a disk that is mounted further up is now [noted while it is empty](folder-on-a-disk-is-not-noted.md), so only a container's volume passes for it.

## Fix

[The operator marks disks](../disk-markers.md). An empty disk is marked like any other.
