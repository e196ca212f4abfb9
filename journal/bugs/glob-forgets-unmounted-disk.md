# A glob did not miss a disk that it had found empty

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), checking the journal of 0.4.0
- **Test:** `SharedDisksTest.aDiskThatAGlobFoundEmptyIsMissedOnceItIsGone`

## How it showed

`sales/*/*.csv` passed over an empty, unmarked disk, which was then filled and unmounted. The next job counted 2 rows of 5.

## Cause

Only the disk at a table's start was noted, and only one that gave a file needed a marker.

## Fix

Each unmarked disk that a glob searches and finds empty is noted too. Noting every searched disk was tried first, and brought back
[the glob that needs an unrelated disk](glob-needs-unrelated-disk.md). So a disk that held only other files whenever a job looked, or that no job saw mounted, still needs its marker.
