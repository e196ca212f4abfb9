# A DAG run that was made again ran nothing

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `test_retries.py`, `test_a_run_that_is_made_again_runs_a_new_job`

## How it showed

A run was deleted and scheduled again after its input was corrected. Its task succeeded at once, with the old job.

## Cause

A scheduled run gets its old id again, and nothing else in the key told the two apart.

## Fix

The key has the run's `start_date`, which a retry keeps. Keys therefore differ from those of 0.2.0's client, so tasks must end before it is upgraded.
