# Changing a table's rows

`MERGE`, `UPDATE` and `DELETE` had to rewrite only the files that they touch, give the same bytes on every pool, and commit once. A job could only add files, or replace partitions.

## Options

Only the last was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| Two jobs: find the touched files, then join them to the source again and write them | It is Spark's way. The source is computed twice, and every row of a touched file is joined, moved and sorted. A script's statement would also have two jobs |
| One query, with the touched files' rows in a union | The same moves. Rows would also be scattered by hash, so a table that another engine keeps sorted would lose its bounds |
| Write position deletes | The fastest, but every later read pays, and the table then needs upkeep. It was [added later](delete-files.md) |
| **Give the numbers of the rows to remove, and copy the rest of each file** | |

A scan of the target has one more column, the row's number across all its files. The query gives new rows and numbers, and stores them by range, with a bucket for each file.
The exact counts that every stage reports then say which files are touched, with no new message or log record. The last stage has the usual writers, and a split for each 64 MiB of a touched file.
So a `MERGE` reads only the columns that it uses, and only changed rows and 8 bytes for each removed one move.

That alone would leave one more small file in each touched partition every night. So what is left of a small file goes through the usual writers with the new rows.
With over 16,383 candidate files a bucket has several, each task finds out whether its own is touched, and small files are not merged.

A second match is found by counting the matched numbers. As in Spark, that includes matches that no `WHEN` meets.

## Speed

The table has 100 million rows of six columns, in 2.1 GB that Spark wrote. The `DELETE` removes a hundredth, and the `MERGE` has a million rows, of which nine in ten match. Both touch every file.
Spark 4.1.4 with Iceberg 1.12 copies on write, with 8 GB. Both had the same four cores, on a machine with a load of 40 to 50 on 32, and left the same rows.

| Statement | Spark, s | `reference`, s | A fresh pool with one worker, s |
|---|--:|--:|--:|
| `DELETE` | 87.5 | 19.5 | 20.9 |
| `MERGE` | 182.9 | 30.3 | 28.0 |

That is one run of each. Spark's time leaves out its start, and that of `reference` does not. The pool was built without its start-up caches, and ran at a load of 80 to 100.
A later run, at a load of 70 to 130, gave Spark 101.8 and 212.6 s, and `reference` 18.6 and 29.6 s, again with the same rows.

## Conflicts

A statement's commit carries one condition: the OR of the filters of its scans of the target, and of what it clears. No file whose bounds allow that may have come or gone since the target was looked at.
So an `INSERT INTO t SELECT … FROM t` is checked too, which Iceberg's own validation would not do, and the outcome is that of some order of the statements.

Checking each snapshot since the base is quadratic in a [backfill](backfills.md). A statement that reads none of the table's rows first compares only the two ends.

A retry's id is its first try's and more, and a job's manifests were found by the start of their names. So the sweep of a try that had lost deleted what its successor had committed.
Racing scripts on a pool showed that. Tests in one process had not, since `reference` gives each try a random id. Now no id is another one followed by a dash.

## What recording found

The statements were written from the reference and from memory of Spark's analyzer, and then compared with Spark on about 120 scripts.

- The guess was that the dynamic mode counts only if a plain partition column has no value. It always counts: with a constant for every column, and in a table with no partitions, a query with no rows replaces nothing.
- Under a list of columns, struct fields go by position, but those inside an array or a map go by name.
- In `SET VAR a = …, b = a`, the second sees the new `a`.
- Hive's insert into several tables had never parsed. Its test passed, since the syntax error named `INSERT`.
- A temporary view with a star gained the columns that its table had gained.
- Spark loses rows in `DELETE … WHERE n <> 7`: a file with a 10 and a null goes whole. And a `MERGE` with only `WHEN NOT MATCHED BY SOURCE` writes a row once for each match. Neither was copied.

## Schema evolution

An `ALTER` and then a `MERGE` would be two effects of one statement, and a failed `MERGE` would leave its columns. So the statement is planned against the table as it will be, and its commit adds the columns.
Its files then hold ids that the table has yet to give out. If another writer's new column of the same type took one, the values would appear under that name, so the commit compares names too.

## A folder as a target

`INSERT OVERWRITE DIRECTORY` must replace all of a folder's files at once, and no store can. One object inside it can be published atomically, but the files of an earlier engine would stay beside it and be counted twice, so at first it was refused.
A third of one public body of jobs has it, nearly always for one small file. So it now writes one object under a fixed name, and is refused only where other files lie.
Deleting those before or after the commit would show readers a part of the old rows, or both old and new.
