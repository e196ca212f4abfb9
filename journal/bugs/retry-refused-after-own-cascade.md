# `compare` refused a script that had dropped its own schema

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of plain use
- **Test:** `test_compare.py`, `test_a_script_that_drops_its_own_schema_is_unchanged`

## How it showed

A script worked in a scratch schema and dropped it with `CASCADE`. An Airflow retry then failed for good. No release had it.

## Cause

Only a table or view that the script dropped by name was known as its own removal.

## Fix

`CASCADE` counts as a drop of each name in its schema.

With the fix undone, the test fails in a warehouse and in a REST catalog.
