# A deferred task outlived its timeout

- **Harm:** misleads
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `test_retries.py`, `test_a_deferred_task_keeps_its_timeout_and_cancels_its_job_at_it`; `test_airflow.py`, `test_deferred_tasks_that_fail_while_no_triggerer_runs_lose_their_jobs`

## How it showed

A deferred task with an `execution_timeout` of 10 s was still deferred after 50 s, and its job could publish.

## Cause

The operator deferred with no `timeout`, and Airflow 3.1 applies none by itself.

## Fix

It passes what is left of `execution_timeout`. A task that resumes as failed cancels its job too, since no triggerer may be running.
