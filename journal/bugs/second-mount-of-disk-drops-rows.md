# A second mount of one disk was not missed

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to mounts and commits
- **Test:** `KnownDisksTest.twoMountsOfOneDiskAreToldApart`

## How it showed

Two folders of a table were bind mounts of one file system. With the second unmounted, a count gave 10 of 17 rows.

## Cause

The record of shared disks told mounts apart by their device number, which those two share.

## Fix

It takes the mount points from the kernel's table of them. The test is of that table, since a test cannot count on the right to mount.
