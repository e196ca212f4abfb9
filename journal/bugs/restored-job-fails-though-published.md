# After a restore, a job failed with its output in place

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `RestoredJobTest.whateverStopsAJobItFirstLooksForItsOutput`, `aStoreThatIsDownHoldsUpAFailureButNoCancellation`

## How it showed

Jobs that were unfinished in a backup had since succeeded. After the restore one failed on the table that it had itself created, others because an input had been replaced,
and those after them as `UPSTREAM_FAILED`. Submitting an append again, as the reason said, doubled its rows.

## Cause

A restored job looked for its output only once it had done all its work again.

## Fix

A job that may have been restored looks for its object, a kept version of it, or its commit, before it fails or is cancelled, and succeeds if that is there.
It ends as `OUTCOME_UNKNOWN` if its table no longer shows. While the store is out of reach a failure waits, but a cancellation [waits only so long](restored-cancel-passes-failed-look.md), so that the job has a way out.
So does [one that may not look](restored-job-fails-on-refused-look.md) at its output.

It costs one look for each such job that does not succeed. A success can now be logged with no decision to commit, by `Change.Ended.fromStore`.
