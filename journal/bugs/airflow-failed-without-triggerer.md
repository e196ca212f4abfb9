# With no triggerer, a task that was marked failed still published

- **Harm:** misleads
- **Found by:** an independent tester (a model), commits
- **Test:** `test_airflow.py`, `test_deferred_tasks_that_fail_while_no_triggerer_runs_lose_their_jobs`

## How it showed

A deferred task was marked failed while no triggerer ran. Its job appended its rows.

## Cause

Only the running trigger cancelled the job.

## Fix

Airflow runs no callback for a state that is set by hand, but its API server calls listeners. The package now brings a plugin whose listener
cancels the job that the task's trigger names, when the task or its run is marked failed. For that, the API server and the scheduler need the
package installed, and the `cluster.json`. Without them, the triggerer cancels as before.
