# In Spark's dialect, a small number of a CSV file is hashed as a `BIGINT`

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of users' answers
- **Test:** `CsvHashesTest`

## Cause

With `inferSchema`, Spark reads every row, and takes `INT` if all fit. `hash` and `xxhash64` depend on the type. Daybreak infers `BIGINT` from a sample. 0.4.0 has this too.

Two tables with the same sample, of which one ends in 3000000000, have different hashes of `1` in Spark. So no rule of the sample is right for both.

## The fix that was undone

In 86f8d0a4 the column stayed a `BIGINT`. A job that hashed it also computed its least and greatest value, over the whole table, and the hash took its width from those.
That gave Spark's hashes in 19 shapes of query, for one more read of the table. But a stored copy of the column was still a `BIGINT`, so [a row's hash differed from its copy's](csv-hash-differs-from-its-copy.md), which lost rows.

So the type itself would have to change. These were weighed, and not built:

| Way | Why not |
|---|---|
| `INT` if the sample fits | A late large id fails a job that works today |
| `INT` if the sample is the whole table | Every hash changes on the day that the table outgrows the sample |
| Read the table before planning | The leader would read all of every input. A table that 0.4.0 made from it would keep its `BIGINT`, and so disagree with its source |

## What ended it

It is no bug. The hash is that of a `BIGINT`, and Spark's own changes when one value outgrows `INT`. The manual lists it as a difference.
