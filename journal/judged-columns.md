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
22 of the 690 are refused so, most of them written to provoke it. Spark fails 34, two differ in the last digits of a deviation, and the rest agree.
The sure columns are an estimate: a simplification of Spark's that none of `UsedValues`' traits foresees would still give other rows.

A surprise was that Spark tests simple filters while it parses JSON. A line that has an `id` and is then cut short is a row of nulls, but not one of `WHERE id IS NULL`. `BrokenJson` does the same.

`FAILFAST` is unchanged, so it can fail for a column that Spark would not have read.
