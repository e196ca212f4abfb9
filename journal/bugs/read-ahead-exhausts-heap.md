# Reading ahead killed a small worker

- **Harm:** never ends
- **Found by:** an independent tester (a model), core and promises
- **Test:** `ScannerTest.readsAheadStayWithinThePoolHoweverManyTasksWait`

## How it showed

Two windows over 32 Parquet files, beside six aggregations, killed a worker of 320 MiB. 22 reads of 34 MB in all were under way.

## Cause

A chunk was fetched even if the pool had refused or evicted it, and evicting frees no array that is being filled. Each started or queued task
has its own allowance for reading ahead, so nothing bounded the sum.

## Fix

A read is granted as it begins, and all that are under way take a quarter of the pool at most. One that is refused, or whose chunks were evicted, is
left out, and the scan reads those pages itself. A worker that is short of memory then waits longer for the store.
