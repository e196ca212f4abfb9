# A cached view kept its clock, but not its rows

- **Harm:** lost data
- **Found by:** an independent tester (a model), trying the fixes to SQL
- **Test:** `SessionAnswersTest`, `CachedRowsTest`, `SparkChangesTest` with `spark/caches.txt`, `test_a_cached_view_keeps_its_rows_under_a_new_leader`

## How it showed
A script cached the rows that an archive lacked, copied them, and deleted by the same view. The view then held the next rows. Another job's insert between the two did the same. 0.4.0 has this too.

## Cause
The view was computed at each use, from its tables as they were then.

## What Spark does
About 60 scripts were run on Spark 4.1 with its own catalog.

- `CACHE TABLE` computes the rows at once. After `LAZY`, a `REFRESH` or a write that it notices, the next use does.
- A write to a table that only a subquery reads leaves them. With Iceberg's catalog it does not, and Spark loses the rows too.
- Another value of a variable, another function or a new column makes it miss the cache.

## Fix
This was the fix of 0.5.0. [Storing the rows](../stored-rows.md) has replaced it.

The session records what the rows were computed from: each table's snapshot, the plain files that the view's filters keep, the clock, and the same of each cached view within it.
A use reads those again, and answers are deterministic. The session is logged before the statement runs, so a new leader has the record.
While no table has changed, a plan reads what it did before.

Storing the rows was weighed, and not built. A statement that fills a lazy cache would need two jobs, results expire, and not every type survives Parquet.

## What the first version broke
An independent tester (a model), of caches, found two faults. The rows outlived a write to a subquery's Iceberg table too, so a copy in two steps doubled rows that Spark and 0.4.0 copy once.
The table's declared format now decides, and a table with none is Iceberg. With such an archive the first script takes the next rows, as it does in Spark with Iceberg.
And a new CSV file could change the type of cached values, so the inferred schema is now recorded too.

## What still differs from Spark
- A session is like one Spark application: another's writes do not show until a `REFRESH`.
- `CACHE TABLE` of a table keeps nothing, and only the view's name finds its cache. Spark also knows an equal query.
- The session's own drop, rename or replacement of a subquery's table ends the cache.
- A use whose filter is `false` fills a lazy cache.
- After two writes to a subquery's table and a refresh, Spark's own catalog shows only the first. Daybreak shows both.

## Cost
A session with a cached view parses each statement once more, and looks up the view's stored definitions again. A view of plain files is planned once more when it is filled.
