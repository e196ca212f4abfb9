# A job that only waited was blamed for three crashes

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), testing the operator's tools
- **Test:** `CrashesTest.workThatOnlyWaitsThroughThreeCrashesIsNotBlamed`, expected to fail
- **Open:** no fix was built

## How it showed

[Other teams' calls](waiting-calls-fill-heap.md) ran a leader out of heap three times, while an `INSERT` waited for a slow store. That ended as `OUTCOME_UNKNOWN`.

## Cause

A crash leaves only the marks of the work that was under way. A job that holds most of the heap and waits leaves the same marks as one that holds none.

## Fix

That cause of crashes is mended, but the blame is not. The thread whose allocation fails is no evidence, since [others fail too](crash-ends-before-its-hook.md).
The JVM counts no virtual thread's allocations, and more tries only move the limit, at the price of more crashes.
