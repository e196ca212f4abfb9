# `try_cast` and `try_divide` failed their job on a time or an interval

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of Spark's dialect in 0.4.0
- **Test:** `SparkAnswersTest`, with `spark/cases.txt`

## How it showed

`try_cast('T1000' AS TIMESTAMP)` was refused as a time without a date. `try_divide(interval, 0)` failed.

## Cause

Text was taken for a time by its start alone, and the arithmetic of times ignored `try_`.

## Fix

Such text is first parsed with a date before it. That arithmetic is tried whole.
