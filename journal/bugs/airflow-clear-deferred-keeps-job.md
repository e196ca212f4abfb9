# Clearing a deferred task left its job running beside the new one

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `test_retries.py`, `test_a_cleared_task_cancels_its_old_job_and_no_other`

## How it showed

Both jobs appended, and the task was green.

## Cause

The triggerer drops the old trigger seconds after the clear. By then the next try is deferred, so the trigger took its job to be still wanted.
The new try could not find the old job, as a clear changes the key.

## Fix

A key now begins with a part that no clear changes, and the list of jobs takes a `key_prefix`. Before it submits, a try cancels each unfinished job
of its task with the same output, and waits for its end. That needs no triggerer. It costs one more request for each job.

Having the trigger compare tries was rejected: it does nothing with no triggerer, and cancels a job that the next try may rightly follow.
