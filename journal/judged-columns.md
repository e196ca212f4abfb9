# Which columns tell a bad record

Spark parses only the columns of CSV and JSON that its plan reads. So under `DROPMALFORMED`, `count(*)` counts lines that `SELECT *` drops, and a line of CSV may have any number of fields unless all are read.
Daybreak judged by all declared columns. One of ten independent PySpark jobs then had 7,919 rows for Spark's 7,918.

## Options

| Option | Why not |
|---|---|
| Refuse a bad record unless all columns are read | `PERMISSIVE` is the default of DataFrames, so one cut line would stop the night |
| Judge by the columns that our own scan reads | Those depend on estimates and on the pool: totals share a scan, jobs share an exchange, and `rand()` hashes every column |
| Settle the columns as the query is bound | Chosen. `JudgedColumns` writes them into the scan, and later rules keep them |

Each use of a view or a `WITH` gets its own scan, as Spark inlines them. Copies that binding makes of one mention, as for a correlated subquery, are judged alike.
Tables whose rows cannot depend on it, such as `PERMISSIVE` CSV with no corrupt column, are planned as before.

## What cannot be followed

690 queries and DataFrames were put to Spark 4.1.2 and to a pool, over files in which each kind of bad line comes a power of two times.
The first version copied Spark's simplifications one at a time, and each new batch of shapes found more: constants from a subquery, `count` of a value that is never null, a map that is built and then read.

So the tree is walked twice, for the columns that Spark surely reads and for those that it may. A record for which the two differ fails the job, with the advice to cache the view. That also covers subqueries of one value that Spark merges, and a Python function's rows that two branches read.
The sure columns are an estimate: a simplification of Spark's that none of `UsedValues`' traits foresees would still give other rows.

An independent tester (a model) proved that with random queries: 8 of 250 gave other rows, mostly since Spark drops a `DISTINCT` above or below another grouping. The first walk had let a rule of Spark's reach only through the operators that it was known to pass.
Now it assumes that each reaches through all, and the second that none does. Of 1,400 random queries up to three levels deep, 132 were then refused and one differed.
In that one an anti join's other side was empty, so adaptive execution dropped the join and read fewer columns. With that turned off Spark gives our rows. Doubting every such key would refuse most joins of dirty files, so the manual states it.

503 further queries, on a fresh seed, had 27 refused and one wrong: `n = n` of a count is constant to Spark. Such tests are now doubted too, as is one that every branch of a `CASE` passes.

A surprise was that Spark tests simple filters while it parses JSON. A line that has an `id` and is then cut short is a row of nulls, but not one of `WHERE id IS NULL`. `BrokenJson` does the same.

`FAILFAST` is unchanged, so it can fail for a column that Spark would not have read.
