# A retry in a run that was queued again started a second job

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `test_retries.py`, `test_a_retry_in_a_run_that_was_queued_again_runs_no_second_job`

## How it showed

A task's process died, its run was set to `queued`, and the retry appended the rows again.

## Cause

The fix of `airflow-clear-runs-nothing` put the run's start into the key, and Airflow resets that whenever a run is queued.

## Fix

The start is the key's last part, and `clear_number` stands before it. A retry with no job of its own looks for one under another start, and follows it if it is unfinished.
A job that has succeeded may also be of a run that was deleted and made again, whose first try died before it submitted. Airflow 3.1 tells a task
nothing that separates the two, so the task fails, names the job, and asks for a clear or a mark.
