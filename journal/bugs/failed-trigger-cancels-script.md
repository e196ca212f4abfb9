# A failed Airflow trigger cancelled its script

- **Harm:** lost data
- **Found by:** an independent tester (a model), testing the fixes to clients and connectors
- **Test:** `test_retries.py`, `test_a_trigger_that_fails_leaves_its_job_to_the_retry`

## How it showed

After a rotation of the team's token, a deferred task's script was cancelled between emptying and filling its table.

## Cause

The trigger kept the old token, and the task took any failure of it for a time-out.

## Fix

The trigger reads the token for each look. Only a time-out cancels: after any other failure the retry follows the job.
