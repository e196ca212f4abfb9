# A worker of 256 MiB could not write a full row group

- **Harm:** never ends
- **Found by:** the promise check
- **Test:** `GreedyQueriesTest.theLeastWorkerWritesFullRowGroups`

## How it showed

Once long keys no longer killed the worker, their job failed: "needs 48 MiB that it cannot spill, and the worker has 43".

## Cause

The output's writer reserves three copies of its largest chunk, and a chunk ends at 16 MiB. The output's bytes depend on that size.

## Fix

Where three copies are refused, the writer counts the copies of text that it has made, and asks the heap before each grows. A row group that does not compress can still fail there.

At first a task that ran alone could reserve three quarters of the heap instead. A `DISTINCT` of 1,001 columns then killed the worker, in an array
of numbers that did not yet ask the heap. That was dropped, and those arrays ask too. Counting numbers once, as text is, killed it
again, by a thousand small arrays that all doubled in one batch. So small arrays now add up to a question to the heap.
