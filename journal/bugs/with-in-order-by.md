# A subquery in ORDER BY could not read a WITH query

- **Harm:** never ends
- **Found by:** the author of the fix
- **Test:** `ExpectedRowsTest.keysAndNamesMeanWhatTheQueryWrote`

## How it showed

`WITH q AS (…) SELECT … ORDER BY (SELECT … FROM q)` was refused, with "There is no table".

## Cause

Calcite puts the `ORDER BY` outside the `WITH`, and the search for tables followed its tree.

## Fix

The search gives the `ORDER BY` the names of the `WITH`.
