# Ten more PySpark jobs, beside Spark and under faults

The PySpark server was built against twelve given jobs. These ten were written from the manual, without reading the server's code, to have the slips and races of nightly use.
Five agreed with Spark in everything at first try, and two more in every row. One gave a wrong answer, which is mended. No run lost or doubled a write, or hung. The jobs are not in the repository.

## Method

The pool had three coordinators behind a balancer, three workers, and its state and warehouse in MinIO. Folders were in MinIO or on disk. Spark 4.1.2, with Iceberg, ran each job once, on disk.
Inputs were seeded and small, up to 120,000 rows, so a kill more often met a commit or a session than a long stage.

Printed lines, tables, and each folder's columns, markers and rows by partition were compared. Files were read by neither engine. Exceptions were compared by class.

| Build | Clean rounds of all ten | Rounds under faults (leaders and workers killed) |
|---|---|---|
| 6b8ae1fb | MinIO, disk | MinIO (6 and 4), MinIO (9 and 16) |
| 2fb38047 | MinIO | Disk (4 and 7) |
| 070711b6 | | MinIO (13 and 12) |

## Results

| Job | First try, clean | First try, under faults | After fixes |
|---|---|---|---|
| 1. Dirty CSV, quarantine, a partitioned write that is read back | **Wrong answer** | The same | Agrees |
| 2. Dirty JSON, sessions by windows, appends | One row more | The same | The same |
| 3. Static and dynamic overwrites, also of the folder that is read | Agrees | Agrees | Agrees |
| 4. `saveAsTable`, `insertInto`, `writeTo`, a cached table | Agrees | Agrees | Agrees |
| 5. `MERGE`, `mergeInto`, caches and checkpoints across them | Agrees | Agrees | Agrees |
| 6. Pivots, windows, `toPandas`, a time zone | Agrees | Agrees | Agrees |
| 7. Plain and pandas functions, `applyInPandas`, a cached `uuid4` | Agrees | Agrees | Agrees |
| 8. Three writers and a reader race on folders and tables | Rows agree | One writer failed | Rows agree |
| 9. A client is killed at each of four writes, and run again | Rows agree | Rows agree | Rows agree |
| 10. Wrong names and types, stale frames | 41 of 49 lines agree | The same | The same |

Apart from that writer, every run under faults gave exactly its clean result.

- **1.** A header that recurred within a file made `inferSchema` take its columns for strings, so `max(id)` was `'id'`. Spark skips such lines. b5bf8d43 mends it.
- **2.** A line was cut short in a column that the query does not read. Spark keeps 7,919, 7,918 or 7,917 rows as fewer columns are selected, and Daybreak always 7,919.
- **8.** Two first appends raced to create one table, and the loser got `TABLE_OR_VIEW_ALREADY_EXISTS`. In Spark the writers took turns. A first append is now a `CREATE TABLE AS` with the option `daybreak.append`, which is bound as an insert by name once the table exists. A second statement would have needed a second key, and `CREATE IF NOT EXISTS` before an insert would leave an empty table if the rows fail.
- **8 and 9.** A dynamic overwrite leaves `_SUCCESS`, and Spark's does not.
- **10.** Three errors have another class. A misspelt option is refused. Two slips that Spark refuses are answered: `row_number` with no order, and a Parquet `BIGINT` that is declared a string. Two lines come of overwriting a folder with its own rows, which works here, while Spark fails and loses the folder.

At fac97bbc all ten ran again, on disk, while three leaders and three workers were killed. Job 8 was as first written, with the racing first append, and its rows agreed.
The rows of all agreed but for the one of job 2. Jobs 8 and 9 still have a `_SUCCESS` more, and 8 of job 10's 49 lines differ: five by the class of an error, the misspelt option, and the two of the overwrite.

## Faults aimed at a folder's commit

Two sessions wrote one folder of 150 partitions in MinIO, or 600 on disk, by appends and both kinds of overwrite, while a third read it. The leader was killed (7 times) or paused (8) while `_SUCCESS` was away.
Each time the folder ended as one order of the two writes, with `_SUCCESS` and nothing else. All 58 reads that returned saw a whole state. Reads that failed as `INPUT_CHANGED` were not counted.

## Single steps

Of 84 further probes, 15 differed. Two are mended: an append by `saveAsTable` that lacks a column, and a partition folder that was not spelt as in `partitionBy`. Of the rest, seven are refusals and six give another result.

| Differed | Daybreak, then |
|---|---|
| JSON with no schema and a bad line (two probes), or a line that is an array | Refused |
| `replaceWhere`, `overwrite-mode`, a file beside partitions, overwriting `k=01` as `k=1` | Refused |
| An inferred JSON key that is always `{}` | A string, where Spark drops it |
| CSV files whose headers differ in order | Integers, where Spark infers strings |
| The partition value `NULL` | Written as `%4EULL`. Spark's `k=NULL` is refused when read |
| A folder that is cached, and read anew after a write to one partition's path | Has the new rows |
| A cached `current_timestamp` and `uuid` | Stay the same |
| `format("parquet").partitionBy(…).saveAsTable` | Partition columns go last, unlike in an Iceberg catalog |

A killed client's write goes on, here as in Spark's Connect server. In both, a rerun of `DELETE` and a slow `insertInto` ended with the rows of both runs. Ctrl-C cancelled it in both.
