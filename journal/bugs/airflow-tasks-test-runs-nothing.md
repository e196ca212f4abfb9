# `airflow tasks test` reported an old job's success

- **Harm:** misleads
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `test_retries.py`, `test_a_task_that_is_tested_runs_a_job_of_its_own`

## How it showed

For a date that had a run, it succeeded at once and ran nothing, though the SQL had changed.

## Cause

The command borrows that run's task instance, and so its key.

## Fix

Under `AIRFLOW_TEST_MODE`, which the command sets, the key is random.
