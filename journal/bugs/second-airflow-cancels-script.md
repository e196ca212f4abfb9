# A second Airflow cancelled the first's script

- **Harm:** lost data
- **Found by:** an independent tester (a model), testing the clients
- **Test:** `test_retries.py`, `test_another_airflows_script_is_never_cancelled`

## How it showed

Staging's task cancelled production's script between its `DELETE` and its `INSERT`. Both had the same DAG, run and team.

## Cause

The operator told its own earlier jobs from another Airflow's by their output, and any two scripts have the same.

## Fix

A script is cancelled only if its key has this run's start. An equal request of another start is waited for, and any other is left alone. A stale script that has changed something, and is not `repeatable`, runs to its end before the task fails.

## What else was considered

An id of the installation in the key. Airflow has none, and a variable that holds one can be set twice by two first tasks, after which a retry would miss its job.
