# `find("")` gave the newest job

- **Harm:** misleads
- **Found by:** an independent tester (a model), of the fixes to the clients
- **Test:** `test_client.py`, `test_a_key_gives_the_same_job_under_a_new_leader`

## How it showed

The Python client returned a job for an empty key, which no job can have.

## Cause

The query leaves out empty values, so the leader listed all jobs. The fix of `airflow-retry-never-runs` brought it.

## Fix

An empty key finds nothing.
