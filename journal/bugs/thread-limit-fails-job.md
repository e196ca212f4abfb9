# A worker that could not start a thread failed a job as out of memory

- **Harm:** never ends
- **Found by:** an independent tester (a model), record
- **Test:** `MachineFaultTest.aThreadThatCannotStartIsNoLackOfMemory`

## How it showed
A job of 1,000 rows failed for good as `OUT_OF_MEMORY`, with "unable to create native thread".

## Cause
Every `OutOfMemoryError` in a task was charged to its split.

## Fix
It is the node's failure, and the job waits. This came with [thread-limit-wedges-workers](thread-limit-wedges-workers.md).
