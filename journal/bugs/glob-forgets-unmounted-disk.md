# A glob did not miss a disk that it had found empty

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), checking the journal of 0.4.0
- **Test:** `SharedDisksTest.aDiskThatAGlobFoundEmptyIsMissedOnceItIsGone`

## How it showed

`sales/*/*.csv` passed over an empty, unmarked disk, which was then filled and unmounted. The next job counted 2 rows of 5.

## Cause

Only the disk at a table's start was noted, and only one that gave a file needed a marker.

## Fix

Each unmarked mount point that a glob searches is noted too. A disk that no job ever saw mounted still needs its marker.
