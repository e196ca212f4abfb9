# In Spark's dialect, a small number of a CSV file was hashed as a `BIGINT`

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of users' answers
- **Test:** `CsvHashesTest`, `InferredTypesInScriptsTest.sparkHashesASmallNumberOfCsvAsAnInt`

## Cause

With `inferSchema`, Spark reads every row, and takes `INT` if all fit. `hash` and `xxhash64` depend on the type. Daybreak infers `BIGINT` from a sample. 0.4.0 has this too.

Two tables with the same sample, of which one ends in 3000000000, have different hashes of `1` in Spark. So no rule of the sample is right for both.

## Fix

The column stays a `BIGINT`. A job that hashes it also computes its least and greatest value, over the whole table, and the hash takes its width from those.
`HashedWidths` finds which widths depend on which columns by binding the query again with `INT` columns. So `hash(id + 1)` follows the column, and `hash(id + 1L)` does not.

These were weighed, and not built:

| Way | Why not |
|---|---|
| `INT` if the sample fits | A late large id fails a job that works today |
| `INT` if the sample is the whole table | Every hash changes on the day that the table outgrows the sample |
| Read the table before planning | The leader would read all of every input |

**Cost:** such a job reads its CSV table once more for each place that hashes it, with the partitions that it filters out. Its query is bound a few more times.
A table that is created from the column has a `BIGINT`, which takes later large ids, and is hashed as Spark hashes that table.
