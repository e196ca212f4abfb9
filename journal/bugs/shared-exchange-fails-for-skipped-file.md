# A job failed for a file that its filter skips, if other jobs read the same table

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of the core of 0.4.0
- **Test:** `SharedExchangeTest.aTotalInAFileThatTheFilterSkipsFailsNobody`

## How it showed

One partition's large CSV file ended in a total. A job that left it out succeeded alone, but four such jobs at once all failed.

## Cause

A shared scan has no filters. The leader judges a file that was cut among tasks while it plans the next step, and took that failure for the job's own.

## Fix

A job that has read a shared stage starts over alone if its next step cannot be planned. It fails only if that happens again.
