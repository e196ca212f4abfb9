# The order of two equal output columns changed a grouping set's rows

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the fixes to joins
- **Test:** `ExpectedRowsTest.keysAndNamesMeanWhatTheQueryWrote`

## How it showed

`SELECT j % 2 b, j % 2 a … GROUP BY GROUPING SETS ((j % 2), (a), ())` filled `b` in one set and `a` in the other. With `a` before `b` it filled both in both.

## Cause

The expression was taken for the first output column that had it, and so for another key than `a`.

## Fix

It repeats the alias that is a key, wherever that stands, so both sets fill both columns.
DuckDB 1.5.1 is no judge here: for one row it gives `(1, 1)` and a row of nulls for these two sets, and `(1, NULL)` and `(NULL, 1)` if they change places.
