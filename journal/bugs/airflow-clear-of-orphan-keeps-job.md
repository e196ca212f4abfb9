# A task that is cleared after it died with its scheduler succeeds with its old job

- **Harm:** wrong answer
- **Found by:** the author of [the fix for a dead task](airflow-clear-of-dead-task-keeps-job.md), whose remainder it is
- **Test:** `test_airflow.py`, `test_a_task_that_is_cleared_after_its_machine_died_keeps_no_stale_job`

## How it showed

A task and its scheduler were killed, and the task was cleared while it still showed as running. Its next try followed the old job.

## Cause

A scheduler that resets the task of a dead scheduler calls no listener, and the next try is told the same as after a reset with no clear.

## Fix

Nothing looks for this clear any more. A try [follows only a job that is still what it asks for](../airflow-adopts-by-comparison.md).
