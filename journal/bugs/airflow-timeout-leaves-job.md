# A task that timed out while submitting left its job to publish

- **Harm:** misleads
- **Found by:** an independent tester (a model), connectors
- **Test:** `test_retries.py`, `test_a_timeout_during_the_submission_cancels_its_job`

## How it showed

The input took longer to list than `execution_timeout`. The task failed, and its job then ran and appended.

## Cause

`on_kill` cancelled by id, and there was none yet.

## Fix

The operator notes its key first. `on_kill` repeats the submission, which joins the leader's work on it, and cancels the job that comes back.
Looking the key up is not enough: the job is not there yet.

A task then outlives its timeout by as long as the submission takes. If its process is killed outright meanwhile, the job runs on, as for any process that dies.
