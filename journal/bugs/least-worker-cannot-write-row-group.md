# A worker of 256 MiB could not write a full row group

- **Harm:** never ends
- **Found by:** the promise check
- **Test:** `GreedyQueriesTest.theLeastWorkerWritesFullRowGroups`

## How it showed

Once long keys no longer killed the worker, their job failed: "needs 48 MiB that it cannot spill, and the worker has 43".

## Cause

The output's writer reserves three copies of its largest chunk, and a chunk ends at 16 MiB. The output's bytes depend on that size.

## Fix

A task that has its worker to itself may reserve three quarters of the heap, now that the heap is asked too. A row group that does not compress can still fail there.
