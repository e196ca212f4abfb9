# An output was published again after a SlowDown

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `S3RepliesTest.aWriteThatWasThrottledMayHaveTakenEffect`

## How it showed

The store completed an upload and answered SlowDown. A reader took the output, and the job published it again.

## Cause

Throttling was taken for proof that nothing happened, so the repeat's "no such upload" carried no doubt. A repeated conditional put took its own effect for a lost race in the same way.

## Fix

Throttled writes are still repeated, but any later failure is `GIVEN_UP`. Such a job can end as `OUTCOME_UNKNOWN`, as after a 500.
