# A cleared task of a subclass with fewer template fields keeps its old job

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), the fixes to shared disks and Airflow
- **Test:** `test_airflow.py`, `test_a_task_that_is_cleared_after_its_machine_died_keeps_no_stale_job`

## How it showed

A subclass had `template_fields = ("output_url", "tables")`. Its process was killed, its job succeeded, and it was cleared while it still showed as running. The run succeeded with the stale output.

## Cause

The scheduler has only a description of the operator, so [the plugin](airflow-clear-of-dead-task-keeps-job.md) knows it by all six of its template fields.

## Fix

Nothing looks for this clear any more. A try [follows only a job that is still what it asks for](../airflow-adopts-by-comparison.md).
