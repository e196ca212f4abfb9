# `airflow tasks test` reported an old job's success

- **Harm:** misleads
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `test_retries.py`, `test_a_task_that_is_tested_runs_a_job_of_its_own`

## How it showed

For a date that had a run, it succeeded at once and ran nothing, though the SQL had changed.

## Cause

The command borrows that run's task instance, and so its key.

## Fix

The command runs the task in its own process, so its arguments show it, and the key is then random.

The first try looked for `AIRFLOW_TEST_MODE`. Its test passed, and the tester's script still failed: Airflow 3.1 sets that only beside `--env-vars`.
