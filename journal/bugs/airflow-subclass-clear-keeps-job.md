# A cleared task of a subclass with fewer template fields keeps its old job

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), the fixes to shared disks and Airflow
- **Test:** `test_retries.py`, `test_the_clear_of_a_dead_task_is_finished_for_a_subclass`, expected to fail with fewer fields
- **Open:** no fix was tried

## How it showed

A subclass had `template_fields = ("output_url", "tables")`. Its process was killed, its job succeeded, and it was cleared while it still showed as running. The run succeeded with the stale output.

## Cause

The scheduler has only a description of the operator, so [the plugin](airflow-clear-of-dead-task-keeps-job.md) knows it by all six of its template fields.

## Fix

None. A match on fewer fields could change the retries of other operators. It needs a mark that subclasses inherit and a serialized DAG keeps.
