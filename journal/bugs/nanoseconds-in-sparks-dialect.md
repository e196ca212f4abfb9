# A day's filter found no row in a column of nanoseconds

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of Spark's dialect in 0.4.0
- **Test:** `SparkNanosTest`

## How it showed

`ts >= '2026-01-31' AND ts < '2026-02-01'` kept nothing, and `CAST(ts AS BIGINT)` was 1,000 times too large.

## Cause

Spark's kernels count microseconds, and their results were labelled as nanoseconds.

## Fix

In Spark's dialect, a table's or view's timestamps are cut to microseconds as they are read, also within nested values. Casts do the same for the rows that a statement changes.
