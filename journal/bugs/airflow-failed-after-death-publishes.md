# A task that is marked failed after its process died still publishes

- **Harm:** misleads
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `test_airflow.py`, `test_a_task_that_is_marked_failed_after_its_machine_died_loses_its_job`

## How it showed

A task's processes were killed. It was marked failed while it still showed as running, and its job published.

## Cause

Only its own process cancels the job of a task that is not deferred.

## Fix

Before it submits, each try leaves its key and pool in an XCom, and the plugin cancels by that key when the task is marked failed.
The job's id would come too late for a process that dies as it submits, and a search by the keys' prefix could cancel another Airflow's job.
