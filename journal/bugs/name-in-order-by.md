# ORDER BY took the later of two output columns with one name

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.keysAndNamesMeanWhatTheQueryWrote`

## How it showed

`SELECT 100 - x AS x, * … ORDER BY x` sorted by the table's column, and after a join `ORDER BY id` took the right side's.

## Cause

The search went backwards through all output columns.

## Fix

An alias wins, and two different columns are refused as ambiguous. Of two aliases the later still wins, as in DuckDB: refusing that broke a case in `cases/`.
