# `try_sum` failed past 38 digits

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of Spark's dialect in 0.4.0
- **Test:** `SparkChangesTest`, with `spark/rules.txt`

## How it showed

So did `try_avg`, and `sum` with ANSI off. Spark gives null.

## Cause

The kernel failed before the lenient cast of its result.

## Fix

`TRY_SUM` is the same kernel with null for such a total. Summing the upper and lower digits apart needed no kernel, but is wrong under `DISTINCT`.
