# After a restore, a job failed with its output in place if its look was refused

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `RestoredJobTest.aLookThatIsRefusedShowsNothing`

## How it showed
An append had succeeded since the backup, and its input had been cleared away. While the catalog answered 403 it failed as `INPUT_CHANGED`, with "Submit the job again".

## Cause
A look that was refused counted as one that had found nothing, since such a refusal is often why the job fails.

## Fix
A job that may have been restored looks again for about 20 s, and then ends as `OUTCOME_UNKNOWN` with both causes. So after a restore, or the loss of every
coordinator's disk, that is also the end of a job whose output is closed to the pool for good.
