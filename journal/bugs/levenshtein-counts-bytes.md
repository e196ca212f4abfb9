# `levenshtein` counted bytes

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), reading the binder and the kernels
- **Test:** `ExpectedRowsTest.textIsReadByItsOwnDialect`

## How it showed

`levenshtein('Müller', 'Muller')` was 2, as it is in DuckDB.

## Cause

Only Trino's `levenshtein_distance` asked the kernel for code points.

## Fix

Every name does.
