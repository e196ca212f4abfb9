# An Airflow retry followed a script whose input had changed

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), testing the clients
- **Test:** `test_compare.py`, `test_a_script_has_changed_once_others_have_changed_what_it_read_or_wrote`

## How it showed

The feed was corrected between two tries, and the task succeeded with the old rows.

## Cause

`compare` said of any script, and of any query with rows, that nothing had changed, without looking.

## Fix

Each statement's job logs a digest of each table that it listed, and `compare` lists them again. A table that the script writes is unchanged if only the script has committed since, or has dropped it. What the history no longer has counts as changed.

## What else was considered

To report every script as changed would fail each retry after a lost task process. The first version took the empty snapshot of the script's own `ALTER TABLE` for another writer's.
