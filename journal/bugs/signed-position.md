# ORDER BY +1 was a position

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), connectors
- **Test:** `ExpectedRowsTest.rewrittenTokensKeepTheirMeaning`

## How it showed

It sorted by the first column. To DuckDB it is a constant.

## Cause

Calcite drops the sign.

## Fix

`Dialect` keeps it an expression.
