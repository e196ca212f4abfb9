# A job that only waited was blamed for three crashes

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), testing the operator's tools
- **Test:** `CrashesTest.workThatWaitsWhileOtherWorkCrashesLeadersIsNotBlamed` and the two after it
- **Open:** for crashes that no job's work causes (`workThatOnlyWaitsThroughThreeCrashesIsNotBlamed`, expected to fail)

## How it showed

[Other teams' calls](waiting-calls-fill-heap.md) ran a leader out of heap three times, while an `INSERT` waited for a slow store. That ended as `OUTCOME_UNKNOWN`.

## Cause

A crash leaves only the marks of the work that was under way. A job that holds most of the heap and waits leaves the same marks as one that holds none.

## Fix

Work that has been at two crashes now runs alone, and is blamed only for a crash at which nothing else had a mark. So another job's fatal call or planning no longer fails it.
It waits 5 s for earlier work, and holds later work back for 5 s more, which is the cost. Both double with each crash that proves nothing, so slow fatal work in a busy pool can cost more than three leaders, but is found.
A lock with no limit would stop the pool behind one store that is down. Planning does not wait for the turn, since the work that has it may be waiting to plan.

What is left is a crash from the leader's loop or its ports, as in the first case. Two histories leave the same marks there: lone work fills the heap, or it waits while those do.
The thread whose allocation fails is no evidence, since [others fail too](crash-ends-before-its-hook.md). Nor are the work's own allocations, which are spread over virtual threads that the JVM does not count.
