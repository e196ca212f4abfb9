# After `disks` is deleted, a bare volume at an allowed mount point can be noted first

- **Harm:** lost data
- **Found by:** the author of [the fix for a folder on a disk](bare-follower-deposes-healthy.md)
- **Test:** `SharedDisksTest.nothingPassesForADiskEvenIfNoJobHasUsedIt`

## How it showed

The allowed folder was itself a mount point. One follower had a bare volume there, with a stray file. Once `disks` was deleted, the real disk was refused, and the healthy coordinators deposed each other for over a minute.
The follower did not come to lead in that run. Its outputs would have landed in the volume.

## Cause

Every coordinator notes its mounts again once the record has gone. One whose look fails repeats it each second, and so is usually the first.

## What 0.3.0 did

It had no fix. Without that look [no disk is noted again](deleted-record-leaves-disks-unnoted.md). A node that was refused cannot simply be barred, since after a disk is replaced all of them were.

## Fix

[The operator marks disks](../disk-markers.md). No node notes anything, so their order does not matter.
