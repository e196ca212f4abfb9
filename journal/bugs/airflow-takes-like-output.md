# An Airflow task took another Airflow's job for its own

- **Harm:** lost data
- **Found by:** an independent tester (a model), trying the later fixes to mounts
- **Test:** `test_retries.py`, `test_a_job_for_a_like_output_is_another_airflows`

## How it showed

With one team and one DAG, the task for `lake/X` cancelled the job for `lake/X_staging`, and a retry followed that job and succeeded with no output.

## Cause

Outputs were compared as substrings, in any case of letters.

## Fix

They must be equal once tidied. A relative one must be the end of the other.
