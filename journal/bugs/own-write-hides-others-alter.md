# A script's own write hides another job's `ALTER` from `compare`

- **Harm:** misleads
- **Found by:** an independent tester (a model), of the fixes of restores
- **Test:** `test_compare.py`, `test_a_scripts_own_write_hides_no_later_change_of_columns` and its last test

## How it showed

A script read, wrote and altered a table, and another job swapped two of its columns in between. `compare` called the input unchanged.

## Cause

`ScriptComparisons` stopped once the script's write was the latest, before it asked whether the table was altered.

## Fix

A statement records the id of the schema that it read. The script's write excuses a table unless others have made a version since, and it has another schema or a snapshot of theirs.
Counting every version of others would fail an Airflow retry after a mere expiry. It costs a number in the log for each table that a statement reads.

With the fix undone, the first test fails in a warehouse but passes in a REST catalog. The last fails in its two cases that insert.
