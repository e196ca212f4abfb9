# A small gzip file of metadata killed each leader in turn

- **Harm:** pool down
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `IcebergLimitsTest.aSmallVersionThatUnpacksToTooMuchIsRefusedAtTheCommitAndWhenPinned`

## How it showed

A version of 300 KB unpacked to 300 MB. A waiting job that read it killed two leaders, and two more after a restart.

## Cause

Metadata was read, unpacked and parsed whole, outside any budget.

## Fix

`HeapBudget` counts what a piece of work will take before it does: each file's size, a version's or a catalog's reply's
tokens, and a manifest's records and unpacked blocks. Beyond a third of the heap the job fails as `LIMIT_EXCEEDED`. That
costs a HEAD for each file, and unpacking it twice. A file that is replaced between the HEAD and the read is counted at
its old size until it has been read. Leaders that are lost in pinning are not counted, as they are in planning.
