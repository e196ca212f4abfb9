# In DuckDB's dialect, text became another time than in DuckDB

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), from the manual of 0.4.0
- **Test:** `SqlCasesTest`, the last lines of `cases/times.sql`

## How it showed

`'… 23:30:00-06:00'::TIMESTAMP` was on the next day. `day >= '2026-01-31 10:00:00'` dropped that day. And `TRY_CAST` of text with nanoseconds failed
its job.

## Cause

All three were chosen, and listed as differences: an offset always counted, and so did a time of day and each digit. But a query that was tried on
DuckDB then changes its answer in silence.

## Fix

Casts and comparisons follow DuckDB, whose `TIMESTAMP_NS` alone moves by an offset. That removes the special cases of a date beside text. Text that is
given to a function still counts in full, since no cast was asked for. The tests that asserted the old values now compare with DuckDB.
A tester (a model) showed that the first version also changed Spark's `timestamp()`, and a `BETWEEN` whose other end is a timestamp. Both are as before.
