# A killed Airflow task submitted its job in order to cancel it

- **Harm:** lost data
- **Found by:** an independent tester (a model), reading the operator
- **Test:** `test_retries.py`, `test_a_timeout_during_the_submission_cancels_its_job_and_starts_none`

## How it showed

A task that was killed before its submission got through sent it again, so a script's first `DROP` could run.

## Cause

The operator needed the job's id.

## Fix

It cancels by key. The next try finds that key refused, and takes the next number. A trigger that gets any other error than a missing leader now hands its job back to the task, where it used to fail and so have the job cancelled.
