# daybreak sql took a comment for an option

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), testing the clients
- **Test:** `test_rows.py`, `test_a_statement_without_rows_gives_none`

## How it showed

A script that began with `-- totals` was refused.

## Cause

Every argument that begins with two hyphens was an option.

## Fix

One that has white space before any `=` is SQL.
