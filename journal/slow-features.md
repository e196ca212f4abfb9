# Features that were slow beside DuckDB

The goal is at most 3x DuckDB's time on one thread. The first list of 109 features showed three over it.
Adding one for every construct that the SQL reference names showed worse ones, so most of the work was
in the list. Times are milliseconds for 4 million rows on a busy machine, where a fifth either way is noise.

| Feature | Before | After | DuckDB | Cause and change |
|---|--:|--:|--:|---|
| `BETWEEN` join, 2,000 intervals | 9,044 | 273 | 736 | It tried every pair. The old list had 63 intervals, where that is as fast as DuckDB. See below |
| `stddev`, 400,000 groups | 625 | 277 | 107 | [Sums](exact-sums.md) |
| `mode` | 291 | 34 | 38 | It sorted the rows to count each value. `GroupedWindows` makes that an aggregate |
| Cross join | 203 | 109 | 46 | A whole batch now meets one row at a time, so its columns are not copied |
| `median` | 229 | 188 | 61 | The two middle rows are picked by one expression, not two |
| `arg_max` of numbers | 170 | 51 | 44 | Every row was encoded as bytes. Now only those whose key could win are |
| `GROUP BY strftime(day, …)` | 214 | 99 | 38 to 54 | Text of one date is worked out once a day, and stays a dictionary |
| Three `DISTINCT` aggregates of few values | 207 | 113 to 229 | 33 | Each row is copied for each, with nulls for the others. A batch of null strings is now coded at once |
| `max` of few strings | 57 | 18 | 21 | Each dictionary entry is compared once a batch |

Aggregates without keys added every row to one place in memory, so each addition waited for the one before.
A batch that is all of one group is now totalled in a register.

## Joins on inequalities

| Option | Verdict |
|---|---|
| Sort both sides, as DuckDB's IEJoin does | Best for two unrelated inequalities. It needs an operator with its own spilling, and cannot share a table among slots |
| Cut the values into cells, and join on the cell | Needs a width, which the planner cannot know |
| Sort each key's rows in the join table, with a running extreme of the other bound | Built. It serves every kind of join, with keys or without, and spills as they do |

The index only narrows the rows to try, and the condition is still tested. So it can use abbreviated
words for any type. A bound that fails to evaluate narrows nothing, since an earlier condition may guard it.

## Limits, lookups, first and last

These were not on the list, and are what an analyst types first. Times are the least CPU time of nine
runs on 10 million rows of 15 columns, in milliseconds. CPU time counts the threads that read ahead, which elapsed time had hidden.

| Query | Before | After | Cause and change |
|---|--:|--:|---|
| `SELECT * … LIMIT 10` | 620 | 30 | Ties break on the first column, so it is a limit in that column's order. A row group with enough rows and no null bounds the last key, and that prunes the others |
| `ORDER BY id DESC LIMIT 100` | 130 | 30 | The same bound replaces the first pass |
| `SELECT * … WHERE k = …` | 300 | 80 | We had blamed Bloom filters, but DuckDB writes them only for dictionaries. The time went on fetching 14 columns that were never decoded. The key is now tried first |
| The same, with a match in every row group | 500 | 540 | The key is fetched twice, and the rest not ahead. So a key of few values is not tried first |
| `first` and `last` by a time, 5 groups | 700 | 160 | They numbered the rows by a sort. `OrderedEnds` gives `ARG_MIN` the sort's keys |
| Three `last` in stored order, 200 groups | 1,040 | 990 | Its worst case: a tenth of the rows lead their group. More groups keep the sort |
| `median` | 540 | 500 | The count of values read them all in sorted order, to find no null |

A loop over the batch for `power`, in place of a call for each row, gave 830 against 850 and was not kept.

## What is still slow, and why

- **A job has 4 to 10 ms of fixed cost** in one process: planning, threads, and syncing the output, which
  DuckDB does not do. That is most of `count(*)`, and of every query on 10,000 rows.
- **`row_number() OVER ()` and `LIMIT` without an order** must not depend on which rows come first, so
  they order by the remaining columns. DuckDB takes the rows as they come. Unless the table is stored in
  the order of its first column, such a `LIMIT` reads all of that column.
- **A value that a column of few values lacks** costs a fetch of every column, where DuckDB reads a Bloom filter.
- **Several `DISTINCT` aggregates** share one wide key. A scan for each would have narrow keys, and was not built.
- **`median` sorts**, where DuckDB selects in an array that it holds in memory. The sort is what lets one
  group be larger than memory, and be shared among machines.

## Files as people save them

122 variants of a CSV and a JSON Lines sample gave no crash and no changed value. Numbers and dates in
local spellings stay text, and arithmetic on them is refused. Folders as other tools write them showed
three silent misreads:

| Input | What happened | Now |
|---|---|---|
| A Delta Lake table | Its log was skipped as hidden, so deleted files were counted | Refused, as is Hudi |
| CSV without a header, which Spark writes by default | The first record became the names | Refused if it begins with a number or a date, or if its numbers and dates stand above their like |
| A folder `day=NULL` | The column became text | Null, as in DuckDB |

A row of totals is still read as data, and a first line of words alone as a header: neither can be told from the real thing.
