# Serving Spark Connect

**The problem.** Twelve of 18 public nightly pipelines are DataFrame programs, and none could run.

## A plan in the log

| Option | Verdict |
|---|---|
| A second form of `StatementText`, of a session's definitions and of the submission | Some 40 places take a statement as text: keys, fingerprints, traces, caches, stored sessions. Not built |
| SQL text written from the plan | It cannot carry the ids by which `df.x` is found, and 70 nested selects are refused |
| The syntax tree, serialised | It would make an internal tree a stored format |
| **The protocol's bytes inside the text**, as `FROM dataframe('…')` | Chosen. Nothing in the log, the scripts' turns or the sessions changed, and a write is an ordinary `INSERT` or `CREATE TABLE … AS` around it |

The price is that a plan shares the request's 1 MiB, so large local frames, large pickles and artifacts are uploaded by digest, as files of their session.
`sql` finds the reader through a service loader, so it does not depend on the generated classes. Those take 21 s to build once, and then 2 s a build to find unchanged.

## Binding

`withColumn`, `drop` and `fillna` need their input's columns. The first idea was a syntax node for each, and plan ids on the binder's columns.
Instead one node, `Query.Frame`, calls back: each step is written as a plain `SELECT` over the bound rows of the last (`Source.Bound`), in which every column has a qualifier of its own.
So casts, names, aggregates and subqueries stay in one place, and the binder knows nothing of ids. Renames and drops add no operator.

A step costs up to three projections, and a tree may be 500 deep. After 32 steps, projections that only pass values on are fused, which leaves one for each `withColumn` that uses the last.
Columns that a projection leaves out are kept only if a later filter or sort names them, since ties break on all columns and pruning would suffer.

One wrong turn: a column's qualifier was first its place. A renamed column and its dropped original share one, and 35 docstrings failed as ambiguous.

## Sessions and retries

The gateway keeps a session in its connection. Here the client knows one address and no state, so the pool keeps it: one object in the state store, written conditionally before each reply.
The client repeats the server's id of the session, so a missing object is an error and never a new session.
A run with the state put back, and the coordinators' folders left, showed a session going on with an older view. So each change of a session is followed by an empty entry in the log,
which raises the pool's mark, and a coordinator that finds the state behind deletes all sessions. Keeping sessions in the log would have saved them, but one can have 1 MiB.

A job's key is the session's id with the operation's. Sending the same statement again is not enough: `saveAsTable` in append mode is a `CREATE` first and an `INSERT` on its retry.
So a retry looks up the key's job before it chooses, and again after any refusal. A response's id is its job and a row offset, so nothing else is kept of an operation.

A view of a DataFrame keeps the views that it read, and `spark.table("v")…createOrReplaceTempView("v")` is common. Writing those out in each view grows exponentially.
So a view that is replaced while it has such readers stays under a hidden name, and only then are they defined anew.

## Checked against Spark

143 small programs, written to probe names, joins, pivots and missing values, ran on Spark 4.1.2 and here. They found one wrong answer: `unionByName` matched the fields of structs by position.
They also found that a Python `Decimal` has at least ten digits, and that a filter after `agg` may have aggregates of its own. A test with a file that changes showed that a query fills a lazy cache
by changing its session, which had been thrown away. What still differs: a filter on a column that was dropped before `distinct` is refused,
and a few names without an alias are spelt otherwise (`1 PRECEDING` for `-1 FOLLOWING`).

## What public pipelines use

The calls, options and settings of 20 public repositories (66,000 lines) were counted, and 225 small programs written from that list ran on Spark 4.1.2 and here.
Nearly every function and relation agreed. What failed was around the files: records with too few or too many fields, `header` given for Parquet, `multiLine` with other options, harmless settings, and a job's own modules.

| Still refused | Repositories |
|---|--:|
| `sparkContext` and `rdd`, which the client itself refuses | 13 and 8 |
| The format `delta`, when it is written to a path | up to 5 |
| JDBC; streaming | 3 each |
| XML files; `foreach` | 2 each |

None of the 20 sets `timeParserPolicy=LEGACY`, but two of twelve other samples did. It also changes what CSV and JSON read and infer, so following it in `to_date` alone would be half right. It [is now followed](legacy-times.md).

CSV first had a mode of its own: the quick reader, with nulls for fields that do not fit. Ragged lines would have been a second special case, and stray quotes a third. So the default is now Spark's `PERMISSIVE`.
That went through `from_csv`, and took 0.87 s of CPU to count 126 MB where the quick reader took 0.42, and 1.42 s against 1.34 for all columns. `CsvColumns` therefore fills columns straight from a batch of plain lines.
A job that scans such a file six times then took 31 s of CPU in place of 46, in single runs on a loaded machine.

## A second round of probes

284 further small programs and 30 whole jobs ran on Spark 4.1.2 and here. The first 269 programs had 83 differences, counting errors of another class and the last digits of statistics.
The largest group was the order of a file's rows, which has its own section. These were refused, and are not now:

| Form | Mended by |
|---|---|
| `sum(when(lag(x).over(w) …)).over(w)` | The binder already stacked windows by level, and only had to allow it |
| `withColumn("w", window(…))` | The window's column is hidden from a star |
| `withField` in a lambda | The server asked for the struct's type outside the lambda. The edit is now a call that the binder resolves |
| A Python function in an outer join's condition | It is computed on the side that it reads |
| A request over 16 MiB, which gRPC's own limit only reset | A tracer counts its bytes as they arrive |

Then 26 of the 30 jobs agreed at first try. Two more agree since a declared schema keeps its metadata, and errors have a SQLSTATE. One sets `timeParserPolicy=LEGACY`.
One prints `SHOW TABLES`, which here has the temporary views, as in Spark's own catalog but not in Iceberg's. The jobs were written by someone who knew the server, so they flatter it.

Still refused: Python's table functions, XML and binary files, a stored `VARIANT`, a window of windows, Iceberg's `partitions` table and incremental reads.

## A third round

About 400 further steps and settings, in the styles of nightly jobs, ran on Spark 4.1.2 and here. Besides [random values](random-values.md#which-columns-name-a-row) and [old times](legacy-times.md), these were mended:

| Step | Was |
|---|---|
| `format("iceberg").mode("overwrite").save(name)` in a session whose `partitionOverwriteMode` is dynamic | It took the session's mode. Spark replaces all, and heeds only Iceberg's option `overwrite-mode`, which was refused |
| A sorted report, united with its totals | All rows were sorted anew |
| `toDDL` | It replaced `LONG` within names too |
| `current_user`, and settings that only tune Spark or name its default | Refused |

`dropDuplicates` of a small file keeps its least row where Spark keeps the first, and `applyInPandas` does not see an earlier `orderBy`. Spark promises neither. Following the first would move each row's file name and place with it.
Settings such as `ignoreCorruptFiles`, `caseSensitive` and a `LEGACY` rebase of Parquet stay refused, since to accept them would not be to obey them.

## The differences that remained

[Ten independent jobs](ten-pyspark-jobs.md) and the probes left these. All but the marker were run again on Spark 4.1.2 and here.

| Where | Spark | Daybreak | Kind |
|---|---|---|---|
| A pivot of numbers by a `FLOAT` or `DOUBLE` | The column `NaN` is null | It had the aggregate | Wrong answer, [mended](bugs/pivot-counts-nan.md) |
| Job 2: a JSON line is cut short within the array `items`, which the query does not read | All its columns are null, so a filter leaves 7,918 rows. If `items` is read, 7,919 | Always 7,919 | Wrong answer, [mended](judged-columns.md) |
| `DROPMALFORMED`, with a bad field in an unread column | Keeps the row | Drops it | The same issue |
| Job 10, five lines: an array in CSV, a `BIGINT` declared as a string, JSON read as Parquet, `row_number` with no order, the pattern `YYYY` | Fails | Fails with another class and text | Another error |
| Job 10, one line: the option `headers` | Ignores it | Names it | Refusal |
| Job 10, two lines and a marker: a folder is overwritten with its own rows | Fails, and loses the folder | Has the 1,592 rows, and `_SUCCESS` | Intended: old files go only once the new ones are made |
| Jobs 8 and 9: a dynamic overwrite | No `_SUCCESS` | `_SUCCESS` | Intended: every commit of a folder ends with it |

Judging a record by all its columns [was a choice](tables-by-path.md#bad-records), but its rows differ from Spark's in silence, so it is listed as a wrong answer.
To follow Spark, a scan would need exactly the columns that Spark's optimizer leaves it. To refuse, the reader would have to parse each bad record both ways. Neither was built.

## The first rows of a file

Rows with no order were sorted by their columns. So `first()` of a text file was not its first line, `monotonically_increasing_id` did not number lines, and `show` read the whole table.

| Option | Verdict |
|---|---|
| Every read carries its file and place as a hidden order | Every move and sort would carry them, and draws would hash them. Not built |
| The server tries the first file, and then all | One large file is still read whole. Not built |
| **Add the order only where a limit, a result or an id needs one, to rows that come straight from a scan** | Chosen |

Files were first taken by path, and a docstring failed: Spark takes the largest first. The planner runs the first piece as a stage of its own, and reads the rest only if that has too few rows (`FirstRows`). Behind a Python function, a cache or a join, rows are still sorted and all read.
An Iceberg table's files are named after their jobs, so the same night gave another order each time. One of up to 8 MiB therefore stays sorted.

## Speed beside Spark

`bench/pyspark-race` gave each job a fresh server with two cores and 6 GiB, all at once on a 32-core AMD EPYC machine. Spark 4.1.2 wrote the data. Each job first ran on 1,000 copies, and its time includes the client's start.
Spark and 2115cbf0 ran in turn, three times, while the machine itself grew faster. The digests of all outputs agreed.

| Job | Copies, thousands | Spark, s | Daybreak, s | Ratios |
|---|--:|---|---|---|
| `hub_legs` | 15 | 82.4, 72.3, 56.9 | 9.3, 8.2, 7.3 | 8.9, 8.8, 7.8 |
| `daily_hub_totals` | 15 | 74.2, 65.3, 52.2 | 9.7, 8.6, 7.9 | 7.6, 7.6, 6.6 |
| `revenue_in_euro` | 120 | 89.6, 83.4, 66.1 | 12.8, 11.5, 9.0 | 7.0, 7.3, 7.3 |
| `quality_gate` | 30 | 98.7, 88.9, 71.5 | 20.4, 17.8, 15.3 | 4.8, 5.0, 4.7 |
| `merge_customers` | 45 | 96.0, 87.4, 65.8 | 19.5, 17.1, 14.9 | 4.9, 5.1, 4.4 |
| `carrier_scorecard` | 45 | 85.8, 73.6, 56.9 | 18.4, 15.5, 13.2 | 4.7, 4.7, 4.3 |
| `clean_customers` | 90 | 88.7, 78.5, 63.5 | 21.5, 18.4, 15.1 | 4.1, 4.3, 4.2 |
| `flatten_events` | 90 | 81.1, 74.1, 60.5 | 22.2, 22.0, 15.6 | 3.7, 3.4, 3.9 |
| `truck_trips` | 135 | 69.0, 58.9, 45.8 | 23.0, 19.1, 16.8 | 3.0, 3.1, 2.7 |
| `udf_lane_distance` | 36 | 84.5, 82.9, 59.2 | 33.7, 27.3, 21.5 | 2.5, 3.0, 2.8 |
| `udf_sample_audit` | 12 | 70.4, 56.6, 45.0 | 25.9, 21.1, 18.7 | 2.7, 2.7, 2.4 |
| `udf_fuel_model` | 30 | 99.1, 89.6, 67.7 | 49.3, 48.5, 41.3 | 2.0, 1.8, 1.6 |
| A window, join and grouping in SQL | 8 | 13.3, 10.6, 10.5 | 2.00, 1.68, 1.47 | |
| The same as a DataFrame | 8 | 12.4, 10.8, 9.8 | 1.74, 1.49, 1.60 | 0.87, 0.89, 1.09 of SQL's time |
| 400 `withColumn` calls | | 13.6, 14.4, 10.5 | 3.6, 3.1, 2.8 | 3.8, 4.7, 3.8 |
| `collect` of 90,000 rows | | 4.0, 4.0, 3.3 | 4.0, 3.3, 2.6 | 1.0, 1.2, 1.3 |
| `toPandas` of 1.5 million rows | | 5.7, 5.0, 4.4 | 4.2, 3.7, 3.5 | 1.4, 1.4, 1.2 |

The small ratios are Python's own time: a function for each group, or the client's conversion of rows. An earlier single pass with four cores each gave 3.8 to 10.6 for eight jobs with no function.

**`truck_trips` missed the goal of 3.** Each `withColumn` was a window of its own, which buffered, numbered and sorted the rows again, where SQL would have had one. `StackedWindows` now merges those with the same keys.
The worker's CPU time for 14 million rows and their digest went from 13.1 s to 12.1 s with no sort of ordered rows, a quicker cast of dates and a first guess in `RangeFinder`, and to 10.9 s with the merging.
Those are means of two runs on a loaded machine, and the first three changes were not measured apart.

These ran again in the same way at 8a265e81, which has other work on sorts and windows too. Autoscaled pools used the other cores. The other jobs were not timed again.

| Job | Spark, s | Daybreak, s | Ratios |
|---|---|---|---|
| `truck_trips` | 46.3, 48.4, 43.9 | 14.1, 14.6, 13.3 | 3.3, 3.3, 3.3 |
| Four `lag` calls in SQL | 6.2, 6.9 | 1.60, 1.47 | |
| The same in four `withColumn` calls | 6.2, 6.9 | 1.67, 1.36 | 1.04, 0.93 of SQL's time |
| `take(20)` of 2.4 million nested rows | 0.32, 0.35 | 1.02, 0.95 | 0.3, 0.4 |

`take` still decodes all of its first piece, here a whole file, where Spark stops after one batch.
Ending a limit's input once it had enough rows of one piece was tried, and changed nothing: 1.4 to 1.5 s of a worker's CPU before and after, and 2.0 to 2.2 s for a gzip CSV, on a loaded machine. The cause was not found, and it was not kept.

## PySpark's docstrings

609 of 716 pass, where the goal is 600 and Spark 4.1.2 passes 696. The first run passed 505. The causes, as counted in an earlier run with 108 failures:

| Cause | Docstrings |
|---|--:|
| Sketches: KLL, theta, HLL, count-min, histograms | 34 |
| Spark's own random numbers or partitions | 17 |
| The type `TIME`, and geometry | 16 |
| Intervals of months as values | 7 |
| RDDs and code in Java | 7 |
| The last digit of a statistic | 5 |
| Streaming | 4 |
| The text of Spark's plans | 4 |
| `foreach` and Python's table functions | 4 |
| Single calls, such as XML files, `aes_encrypt` and `input_file_block_start` | 10 |

Sketches were left, because a sketch must not depend on how rows were split, and building one from a collected set would serve only small groups.
