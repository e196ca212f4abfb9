# A subquery's column failed on rows that the outer query had excluded

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of Spark's dialect in 0.4.0
- **Test:** `SparkChangesTest`, with `spark/rules.txt`

## How it showed

`10 / n` in a view failed once the view was read twice, though its only use had `WHERE n > 0`. So it did under an outer `CASE`, and so did a
generator's argument before `IN (SELECT …)`. Spark answers all three.

## Cause

A shared query computed each column for the rows of all uses. Projections were never merged, and a semi join stayed above them.

## Fix

Each use of a shared query computes the last columns that may fail, which costs that work once for each use. `LateValues` merges such a column into
the outer projection, and puts a join that only filters below it. An ordinary join still guards no column of its inputs, as in Spark.
A tester (a model) showed that the first version merged a column into an outer `try`, which hid its failure, and stopped at a view's new names.
