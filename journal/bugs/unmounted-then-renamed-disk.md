# A disk that was unmounted, and whose parent was then renamed, was left out of its table

- **Harm:** wrong answer
- **Found by:** a review of the known issues (a model)
- **Test:** `SharedDisksTest.aDiskIsMissedAfterItsParentIsRenamed`

## How it showed

Under `daybreak up`, `sales/old` was unmounted and `sales` was renamed to `sales2`. A count of `sales2` gave 10 of 17 rows.

## Cause

The pool remembered disks by their paths, and had no note of the new one.

## Fix

[The operator marks disks](../disk-markers.md). The expected id lies beside the mount point, so it moves with the folder.
