# Checking the promises of 0.6.0

A model that wrote none of the product listed what the brief, the design and the manual promise. It recorded what clients sent and got back while nodes failed under load, and judged each record.
It then mended two of its findings, which another reviewed. Only **S** and **F** below are in this repository. [PySpark and folders](pyspark-promises.md) have a check of their own.

## The checks

All ran on one loaded machine, with MinIO and Iceberg's test server. Odd seeds have a REST catalog, and even ones a warehouse. **F** and **W** have both.

| | What its clients do | Its judge caught |
|---|---|---|
| **F** | [The fault check](../docs/contributing/fault-check.md): jobs of one query, to objects and tables | Left to `PromisesTest` |
| **W** | [The wider check](independent-check.md): the same, with settings, grants, clocks and changed lists of coordinators | Each rule's spoilt copy |
| **S** | `scripts/check-scripts`: racing scripts by the API and both Thrift ports, folders, external tables and nights | 432 of 432 spoilt copies, for all 29 rules |
| **I** | [The independent form](checking-scripts.md) of that, as it was for 0.4.0 | 748 of 748, for all 26 rules |
| **T** | New. Large tables, rollbacks, results and resumed nights | 117 of 117 copies of three records of **T** and **R**, spoilt in 22 ways |
| **R** | New. The same, while the pool is backed up and restored | As **T** |

In **T**, up to three statements race on each of four tables of 90,000 to 330,000 rows, in versions 2 and 3 of the format. They update, move, delete, merge, insert, compact, expire, tag and roll back, and some are cancelled.
After each round the pool and PyIceberg 0.11 read the table, and often Spark 4.1 too. A model in NumPy must find one order of the statements that gives those digests, and every read that was made meanwhile.
The faults are those of **S**, and one more: the witness falls behind, and then every coordinator loses its disk.

**R** restores by the command or by the mark alone, with the coordinators' folders kept or wiped. Each team then sends its last 25 keys again before it is reopened. Only a restore during a job excuses its loss, or `OUTCOME_UNKNOWN`.

## The promises

| Promise | Checked by |
|---|---|
| A succeeded job has one whole output, with the bytes of `reference`. A failed or cancelled one has none | F, W |
| Each record counts once, whatever is killed, paused, cut off or damaged | F, W, T |
| An acknowledged job survives, also the loss of every disk. Its ending never changes, and a key gives one job | All |
| A job ends while most coordinators, a worker and the store are left. Faults fail none | All. Each ends under faults that are not healed |
| Inputs are pinned. `after` waits. Settings, grants and revocations outlive a leader | W, and F for inputs |
| No upload, run or failed job's file is left behind. No node ends by itself | F, W, S, I |
| A script's statements act once and in order, and it stops at a failure or a cancel. Its session outlives a leader | S, I |
| A change of rows is one commit, and loses no other writer's. Upkeep changes no row | S, I, T |
| Tables, columns, views, functions and schemas change once, and a late request harms no newer one | S, I |
| A result is whole, the same from the next leader, and its team's. A connection keeps its session, and dbt's retry does not act | S, I, and T for the first two |
| New: deletion vectors and position deletes give the same rows to the pool, PyIceberg and Spark | T, R. S has a reader of its own |
| New: a tag keeps its rows through expiry. A rollback gives its snapshot's rows, and is ordered among racing writes | T, R, S |
| New: a resumed night runs each statement once, with its session, though it is killed, cancelled and run twice at once | T, R, S |
| New: it refuses a job whose tables or parameters have changed, and no other | 269 edited jobs of 44 shapes, with no faults |
| New: after a restore no unfinished job goes on, and no key runs twice. A restart of all coordinators fails no job | R, and T for restarts |
| New: lost work draws the same random values | T: the draws of one result agree with their own total |
| New: folders and external tables change once, and `_SUCCESS` marks a whole folder | S |
| New: bad records are judged as in Spark | 702 statements and random queries beside Spark, with no faults |

**No check here covers** these. Most have tests of their own:

- The meaning of SQL and of files, among them ORC, Avro and Delta Lake; equality deletes; `rollback_to_timestamp`; nested fields in a `MERGE`.
- Another engine that writes the same table. A catalog other than Iceberg's test server, or one that heeds `Idempotency-Key`. A store other than MinIO.
- A restore of `state` alone that intact folders bring up to date, a moved `state`, lost credentials, shared disks, and upgrades.
- Cached views, limits and revoked grants within a script, the expiry of results, real dbt, JDBC and Airflow.
- Shares, forecasts, autoscaling, grey faults, the bound on what one loss costs, and any pool of over four workers.

## Findings

| What happened | State |
|---|---|
| A job that returns rows ran for ever once the log had forgotten its decision, and a forgotten one left its upload | [Mended](eased-guards.md) in 6320305b |
| An `ALTER SCHEMA` that had been answered could end as `OUTCOME_UNKNOWN`, or act again | [Mended](bugs/answered-schema-change-is-unknown.md) in 846c1dee |
| The first [judging of bad records](judged-columns.md) gave other rows than Spark in 10 of 452 cases: stacked aggregates, a count of a count, a kept sort and `UNCACHE` | Mended in f3f07a6f. On a fresh seed none of 702 differs so, and 30 are refused as in doubt. Three differ in both runs by a [stated difference](../docs/changing-tables.md#differences-from-spark) of `MERGE` |
| `randomSplit` lost and repeated rows if its frame had the clock's time, and was cached between the two halves | Mended in a871c796, where the 31 frames that are not refused are right |
| A job with an output cannot use a stored view of a table that it only declares | `output-job-misses-views-table` |

## Runs

A seed fixes the draws, but not their timing. The machine's load was two to five times its cores, so these runs did little. *Changes* are statements that succeeded and changed something; for **T** and **R**, only those on the large tables.

| Commit | Check | Seed | Faults | Work | Verdict |
|---|---|--:|--:|---|---|
| f3e4be71 | T | 1, 2 | None | | Trials of the check, which lacked NumPy, and then a library for Spark |
| f3e4be71 | I | 90411 | 41 | 312 changes | One upload was left: the first finding |
| f3e4be71 | I | 90412 | 31 | 555 changes | Twice an outside reader found a version with no columns, where a creation had failed in a dropped schema. By its times it was a late write: `failed-jobs-version-stays`. It had no rows, and the next creation worked |
| f3e4be71 | I | 90413 | 39 | 208 changes | No breach |
| f3e4be71 | R | 90421 | 42 | 21 changes, 2 restores | No breach |
| f3e4be71 | R | 90422 | 37 | 35 changes, 2 restores | No breach |
| f3e4be71 | T | 90423 | 36 | 54 changes, 6 nights | No breach |
| f3e4be71 | T | 90424 | 34 | 170 changes, 10 nights | No breach |
| 6320305b | S, in a REST catalog | 8134 | 41 | 41 changes | Four breaches, of one `CREATE SCHEMA` in `lost-schema-request-waits` |
| 6320305b | S | 90432 | 34 | 110 changes | One script took 193 s. Most of that lay between three stops of all coordinators, whose restarts took 30 s and more. It ended rightly |
| 6320305b | F | 90433 | 21 | 77 jobs | No breach |
| 6320305b | W | 90434 | 34 | 50 jobs | No breach |
| 846c1dee | S, schemas only | 90441 | None | 245 changes | No breach |
| a871c796 | I | 90501 | 43 | 97 changes | Seven breaches, of two `CREATE SCHEMA` in `lost-schema-request-waits` and their hidden namespaces |
| a871c796 | R | 90507 | 42 | No change, 2 restores | No breach, but it was starved and shows little |
| a871c796 | T | 90508 | 23 | 23 changes, 4 nights | No breach |
| a871c796 | I, S, R | 90502, 90505, 90506 | | | Stopped unjudged, since the code had changed again |

Besides those:

| Commit | What | Verdict |
|---|---|---|
| f3e4be71 | Faults aimed at [the eased guards](eased-guards.md) | Four of its first seven cases hung. It was cut off there |
| 6320305b | The same | Stopped: it waited for a publication that the guard now prevents |
| 846c1dee | The same, mended | 12 of 12 right |
| 6320305b | Edited nights | The last finding. Three more alarms were false: a parameter named as Spark's time zone changes no answer |
| d0600560, 4290de1b | Bad records, on seeds 1 and 777 | The third finding, and then none |
| 846c1dee, a871c796 | Draws of 33 DataFrames, after one run that did not find its pool | The fourth finding, and then none |
