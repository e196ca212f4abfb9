# A task that is marked failed after its process died still publishes

- **Harm:** misleads
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `test_airflow.py`, `test_a_task_that_is_marked_failed_after_its_machine_died_loses_its_job`
- **Open:** no fix was built

## How it showed

A task's processes were killed. It was marked failed while it still showed as running, and its job published.

## Cause

Only its own process cancels the job of a task that is not deferred.

## Fix

None. The plugin knows a deferred task's job and pool from its trigger. Of any other it has neither, and a search by key could cancel another Airflow's job.
Each try would have to leave them in Airflow's database.
