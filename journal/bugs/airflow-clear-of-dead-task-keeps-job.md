# A task that was cleared after its machine died succeeded with its old job

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `test_airflow.py`, `test_a_task_that_is_cleared_after_its_machine_died_keeps_no_stale_job`

## How it showed

A task's processes were killed, and its job succeeded. While Airflow still showed the task as running, its input was corrected and it was cleared. It succeeded with no new job, and a stale output.

## Cause

A try knows of a clear by `max_tries`. Airflow 3.1 raises that for a running task only once its process has ended well. A dead one is retried with nothing changed.

## Fix

At first the plugin raised `max_tries` as Airflow would have, which [failed if the scheduler died too](airflow-clear-of-orphan-keeps-job.md). Now a try [follows only a job that is still what it asks for](../airflow-adopts-by-comparison.md).
