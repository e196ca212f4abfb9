# A doubled slash hid a task's job from its retry

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to SQL and files
- **Test:** `test_retries.py`, `test_a_job_is_found_however_its_output_was_spelt`

## How it showed

`airflow-requeued-run-appends-twice` came back for an output such as `iceberg:/lake//table`.

## Cause

That fix compares the task's output with the job's, which the pool has tidied.

## Fix

Both are tidied before they are compared. That [missed links](airflow-link-appends-twice.md), so a job also records the output as it was written.
