# A table of 3,000 wide partitions ran its worker out of heap

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `LargeTablesTest.manyWideFilesAreDescribedInFewBytes`

## How it showed

3,000 partitions of 250 columns killed a worker of 512 MiB.

## Cause

The task kept every file's statistics, unreserved, and copied them several times to pack them.

## Fix

That of [wide-partitions-hang](wide-partitions-hang.md). What is kept is now reserved.
