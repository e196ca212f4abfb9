# `PIVOT` did not sum a struct's field, and kept a null that Spark skips

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of Spark's dialect in 0.4.0
- **Test:** `SparkChangesTest`, with `spark/rules.txt`

## How it showed

`PIVOT (sum(parcel.kg) …)` also grouped by `parcel`. `PIVOT (first(text) …)` gave null.

## Cause

The columns that a pivot uses were taken from the last parts of names. And Spark plans a pivot of other values than numbers with `first` and `last`
that skip nulls.

## Fix

`Pivots` looks each name up, and skips nulls where Spark does. Leaving a lambda's parameter out in both dialects was wrong: DuckDB counts it as a
column.
