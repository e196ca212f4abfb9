# Beside an alias of it, a key's own name meant the alias

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the fixes to SQL and files
- **Test:** `ExpectedRowsTest.keysAndNamesMeanWhatTheQueryWrote`

## How it showed

In `SELECT k AS z, k … GROUP BY ROLLUP (z, k)`, `grouping(k)` and `k` in `HAVING` read the key z.

## Cause

Of two keys of one shape, the first stood for every other mention. Taking the last, as DuckDB does, only moved the fault to `ROLLUP (k, z)`.

## Fix

The key that is written as the expression wins over one that is named by an alias. For `ROLLUP (k, z)` that is not DuckDB's answer, whose `k` is null in the set `(k)`.
