# `INTERVAL (1.5) HOUR` was one hour

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to SQL and files
- **Test:** `ExpectedRowsTest.edgeValuesAreRight`

## How it showed

`INTERVAL (1.5) HOUR`, `INTERVAL $n DAY` and `to_days(x / 4)` dropped their fraction, while `INTERVAL '1.5 hours'` kept it.
The search for its kind added that `date_add('hour', $n, t)` with 1.5 added two hours, though the number 1.5 is refused there.

## Cause

The amount was truncated, as DuckDB does. Text that stood for an integer argument was cast, which rounds.

## Fix

The fraction counts. Years and quarters may come to whole months; a fraction of a month has no fixed length and fails the job, as `'1.5 months'` does.
Text with a fraction is refused as an integer argument.

A query that relied on DuckDB's truncation needs `trunc`. Days from a column of fractions may now hold hours, so the parts of their sum need `justify_hours`.
