# A job with an output could not read an old version of a given table

- **Harm:** unjust failure
- **Found by:** the author of the fix of `named-table-borrows-operators-rights`
- **Test:** `test_guards.py`, `test_a_table_that_a_team_has_named_keeps_its_rights_in_an_operators_job`

## How it showed

`FROM rates VERSION AS OF 'main'` was refused as a bad name in the catalog, though a script answered.

## Cause

The name was looked up together with its version.

## Fix

It is looked up without.
