# `PIVOT` filled a column for NaN that Spark leaves null

- **Harm:** wrong answer
- **Found by:** small programs that ran beside Spark 4.1.2
- **Test:** `SparkChangesTest`, with `spark/rules.txt`

## How it showed

In Spark's dialect, `PIVOT (sum(x) FOR p IN (double('NaN')))` summed the rows in which `p` is NaN. Spark gives null.

## Cause

Spark plans a pivot of numbers in another way, in which NaN matches no entry. With other aggregates, several columns or an array, it does match.

## Fix

`Pivots` takes NaN for absent in just that case. That copies what looks like a slip of Spark's, but a refusal would stop jobs that run there.
