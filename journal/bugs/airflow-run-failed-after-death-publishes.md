# A run that was marked failed left its dead task's job running

- **Harm:** misleads
- **Found by:** an independent tester (a model), of plain use
- **Test:** `test_airflow.py`, `test_a_task_that_is_marked_failed_after_its_machine_died_loses_its_job`. A `Path` has none

## How it showed

A task lost its process, and its run was marked failed. Its job inserted all the same. So it did after the task was marked, if `cluster_file` was a `Path`.

## Cause

[The earlier fix](airflow-failed-after-death-publishes.md) read the XCom only when a task was marked. A `Path` probably could not be put in the XCom.

## Fix

When a run is marked failed, the plugin cancels the noted job of each failed or skipped task that has had a try. The operator keeps `cluster_file` as text.

With the fix undone, the test's case `run` fails: the job succeeds.
