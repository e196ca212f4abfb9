# A remainder of wide decimals was computed in doubles

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.edgeValuesAreRight`

## How it showed

`sum(x) % 0.00` was NaN, and `45 % 0.1` of a sum nearly 0.1.

## Cause

Above 38 digits, both sides were cast to `DOUBLE`.

## Fix

It is computed exactly, and only then cast, so that its type stays DuckDB's. A side that does not fit 38 digits at the common scale overflows.
