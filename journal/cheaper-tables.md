# Cheaper tables: the writer, late reading, and rows named by place

## The problem

Five of [15 statements that make a table](making-tables.md) took at most DuckDB's CPU and 1.5 times its time. **Ten did after these changes, and eight on [a second seed](#a-second-seed).** The single gzip file, three nested shapes and nested JSON Lines missed on both.

## Every run

`bench/shapes` with seed 73001 and scale 1, which nothing was tuned on. Cells are wall seconds / core-seconds, the leader's included, and ratios are the medians of the pairs with DuckDB 1.5.1. All answers agree.
One 32-core AMD EPYC ran four parts of the list at once, each on a new pool of eight cores. The first run of each commit waited for its host, and 210bd811's was stopped before two shapes. Other changes lie between the commits too.

| Shape | 210bd811 | Ratios | 6d8d466a | DuckDB beside it | Ratios |
|---|---|---|---|---|---|
| `ingest_one_csv_gz` | 5.83/8.72, 4.11/6.78, 4.07/6.70 | 2.86 / 1.57 | 5.17/10.51, 3.75/8.53, 3.47/8.19 | 1.57/5.00, 1.24/3.75, 1.46/4.63 | 3.02 / 2.10 |
| `nested_explode` | 1.25/5.56, 1.14/4.96, 1.05/4.56 | 2.33 / 1.55 | 1.08/4.31, 1.10/3.86, 0.91/4.32 | 0.44/3.05, 0.48/3.39, 0.46/3.07 | 2.29 / 1.41 |
| `new_ids` | 3.96/26.28, 4.30/27.30 | 4.19 / 3.52 | 1.78/10.76, 1.70/10.78, 1.97/12.60 | 1.19/8.30, 1.28/8.92, 1.11/8.01 | 1.50 / 1.30 |
| `nested_lambdas` | 1.17/6.22, 1.08/5.93, 0.97/5.56 | 1.89 / 1.52 | 1.04/5.56, 0.88/4.71, 0.95/4.80 | 0.60/4.23, 0.55/3.65, 0.58/4.03 | 1.64 / 1.29 |
| `nested_copy` | 1.15/6.52, 1.17/5.70, 0.95/5.39 | 2.02 / 1.61 | 1.31/4.79, 0.89/3.61, 1.04/3.95 | 0.56/3.85, 0.50/3.67, 0.48/3.53 | 2.17 / 1.12 |
| `ingest_jsonl` | 1.70/10.32, 1.38/8.41, 1.19/7.09 | 1.31 / 1.17 | 1.48/8.88, 1.12/6.82, 1.27/7.38 | 1.10/7.43, 0.98/6.63, 1.04/7.06 | 1.22 / 1.05 |
| `wide_distinct` | 4.89/31.43, 4.01/25.89, 3.98/25.00 | 1.42 / 1.25 | 3.71/21.89, 3.18/19.27, 3.21/19.59 | 2.75/19.73, 2.79/19.85, 2.86/20.68 | 1.14 / 0.97 |
| `ingest_csv_gz` | 5.24/13.60, 4.85/13.00, 2.89/12.43 | 2.08 / 1.23 | 2.67/11.81, 1.88/8.93, 1.89/9.62 | 1.87/10.46, 1.81/9.88, 1.88/10.64 | 1.04 / 0.90 |
| `json_paths` | 1.02/4.76, 0.74/3.74, 0.64/3.36 | 1.40 / 1.01 | 0.78/3.78, 0.63/3.00, 0.71/3.57 | 0.54/3.83, 0.48/3.42, 0.59/4.15 | 1.31 / 0.88 |
| `nested_collect` | 4.59/23.68, 3.38/18.98, 3.38/18.49 | 1.40 / 1.07 | 2.28/13.76, 2.23/14.00, 2.31/13.38 | 2.46/17.63, 2.27/16.59, 2.42/17.25 | 0.95 / 0.78 |
| `wide_latest` | 5.22/30.50, 3.84/24.82, 3.51/22.93 | 2.17 / 2.13 | 2.95/11.57, 1.92/9.96, 1.99/9.53 | 2.38/15.48, 1.97/12.64, 2.70/14.47 | 0.97 / 0.75 |
| `wide_copy` | 3.27/14.64, 2.86/11.62, 2.20/9.83 | 1.31 / 0.85 | 2.45/9.96, 1.72/7.69, 1.36/8.12 | 2.04/14.34, 1.77/11.14, 1.74/11.65 | 0.97 / 0.69 |
| `string_functions` | 1.88/9.99, 1.45/8.93, 1.49/8.15 | 0.94 / 0.75 | 1.77/8.36, 1.38/6.99, 1.21/7.64 | 1.74/13.16, 1.61/11.81, 1.65/11.93 | 0.86 / 0.64 |
| `load_partitioned` | 2.51/15.09, 1.92/11.27, 1.85/11.36 | 0.63 / 0.56 | 2.05/12.09, 1.54/9.40, 1.68/10.49 | 3.67/24.26, 2.92/18.58, 3.03/19.21 | 0.55 / 0.51 |
| `regex_replace` | 1.07/5.94, 0.96/5.59 | 0.41 / 0.33 | 1.09/6.20, 1.02/5.65, 0.94/5.09 | 1.88/14.59, 1.84/14.33, 1.86/14.38 | 0.55 / 0.39 |
| `regex_extract` | 1.16/5.57, 0.87/4.76, 0.77/3.97 | 0.51 / 0.37 | 0.92/4.77, 0.80/4.26, 0.87/4.93 | 1.69/12.20, 1.61/11.79, 1.71/12.03 | 0.51 / 0.39 |

The single gzip file was the first job of its pool, and its CPU rose. One task reads it, on any of four workers, so its three rounds seldom meet compiled code; the cause of the rise was not isolated.
On a loaded machine its three rounds took 6.8, 5.7 and 3.5 core-seconds. After other CSV there, it took 1.0 times DuckDB's CPU before these changes and 1.2 after, in single runs.

Three loaded pairs did not tell whether the second thread is the cause: 2.10/3.64, 1.88/3.29 and 1.22/2.72 with it, and 1.88/2.91, 1.78/2.99 and 1.94/3.43 without. It needs a quiet machine.

## A second seed

The same method at `dce75bc1`, with seed 58207 and scale 0.8. The first run waited for its host. All answers agree.

| Shape | Daybreak | DuckDB | Ratios |
|---|---|---|---|
| `load_partitioned` | 1.56/9.42, 1.38/8.37, 1.57/9.62 | 2.54/16.26, 2.41/15.08, 3.01/18.25 | 0.57 / 0.56 |
| `nested_explode` | 0.68/3.69, 0.66/3.18, 0.72/3.57 | 0.39/2.63, 0.40/2.57, 0.47/2.88 | 1.65 / 1.24 |
| `json_paths` | 0.63/3.00, 0.55/2.59, 0.70/3.31 | 0.47/3.40, 0.44/2.91, 0.46/3.14 | 1.34 / 0.89 |
| `regex_extract` | 0.78/4.03, 0.67/3.48, 0.76/3.85 | 1.59/11.04, 1.24/8.68, 1.48/10.14 | 0.51 / 0.38 |
| `wide_copy` | 1.68/7.77, 1.75/7.52, 1.95/7.67 | 1.85/12.54, 1.47/10.74, 1.36/9.81 | 1.19 / 0.70 |
| `wide_latest` | 2.92/8.07, 2.71/6.73, 2.42/8.49 | 1.71/10.91, 1.76/10.79, 1.76/11.67 | 1.54 / 0.73 |
| `nested_lambdas` | 2.11/5.21, 1.66/3.66, 1.60/4.16 | 0.58/3.82, 0.44/2.78, 0.54/3.43 | 3.64 / 1.32 |
| `regex_replace` | 1.24/5.17, 1.13/4.81, 1.27/5.36 | 1.96/14.14, 2.01/14.32, 2.06/14.63 | 0.62 / 0.37 |
| `ingest_jsonl` | 1.28/7.59, 1.19/6.94, 1.30/7.72 | 1.34/8.26, 0.90/6.44, 0.94/6.40 | 1.32 / 1.08 |
| `ingest_csv_gz` | 1.43/8.99, 1.45/8.07, 1.54/8.99 | 1.60/9.33, 1.46/8.45, 1.84/9.89 | 0.89 / 0.96 |
| `ingest_one_csv_gz` | 2.68/5.59, 2.61/5.36, 2.87/5.41 | 2.13/6.15, 1.29/4.01, 1.24/4.11 | 2.02 / 1.32 |
| `nested_copy` | 0.86/4.05, 0.81/3.98, 0.87/4.58 | 0.51/3.07, 0.46/2.91, 0.53/3.40 | 1.69 / 1.35 |
| `nested_collect` | 1.71/10.51, 1.86/11.08, 1.90/11.31 | 1.76/12.82, 1.59/11.34, 1.96/14.08 | 0.97 / 0.82 |
| `string_functions` | 1.18/7.24, 1.09/6.38, 1.17/6.92 | 1.43/9.44, 1.24/8.76, 1.18/8.76 | 0.88 / 0.77 |
| `wide_distinct` | 2.72/17.18, 2.30/14.16, 2.78/16.22 | 2.27/16.26, 2.13/14.82, 2.14/15.17 | 1.20 / 1.06 |

`wide_latest` and `wide_distinct` now miss too, by 3 and 6%. `nested_lambdas` ran just after the wide shapes, and probably waited for the disk, since DuckDB leaves its files unsynced.
As its pool's only shape, at `76ee83f8` with seed 91453 and scale 0.7, it took 0.74/3.84, 0.71/3.56 and 0.79/4.43, against 0.39/2.54, 0.44/2.76 and 0.47/2.52: 1.68 / 1.51.

## The floor

Decompressing the input and compressing the output are work that DuckDB does too. They were 37% of a partitioned load's CPU, and 18% of a nested copy's.
A statement also takes about 0.2 s outside its stage, to pin, log and commit, where DuckDB commits nothing. DuckDB needs 0.5 s for a nested shape, so 1.5 times that leaves a stage no more time than DuckDB has.

## What each change gained

These are single runs on a machine with a load of 60 to 110, at scale 0.5, where repeats differ by a quarter. The writer's and reader's are of one thread and one file, the best of ten or more.

| Change | Measured on | Before | After |
|---|---|--:|--:|
| The writer takes dictionaries' codes, compares strings by words, and keeps zstd's contexts | Writing `orders`, ms | 265 | 181 |
| That, with row groups that go on while codes and nulls spare memory | Writing `wide`, ms | 257 | 188 |
| That, with nested strings left in place and levels packed by eights | Writing `events`, ms | 129 | 75 |
| One call for each leaf's value, and lengths summed by the block | Reading `events`, ms | 71 to 93 | 46 |
| Splits down to 1 MiB, loads from 4 MiB, and no trial for `explode`, with the rows above | `nested_explode`, core-s | 3.5 | 1.8 |
| Collected lists are walked side by side, and have one separator, with the writer | `nested_collect`, core-s | 7.8 | 5.8 |
| Sparse text moves without a dictionary | `wide_distinct`, core-s | 11.8 | 11.0 |
| [Late reading](#the-latest-row-of-each-key) | `wide_latest`, core-s | 10.3 to 13.2 | 6.5 |
| A second thread inflates a gzip file of 16 MiB or more | The share of the job's CPU in its one long task | 60% | 50% |

Buckets of 262,144 rows for small tables, and short JSON keys as one word, were not timed apart. Small tables now have up to twice the files, and small loads up to eight.
Casts that fail without an exception, `url_encode` on bytes and `sequence` of days in one lambda came after the runs above. They were 30 to 40% of their shapes' profiles, and their gains were not timed.

## What lost

| Try | Result |
|---|---|
| Code each batch's numbers as it comes | Writing `wide` took 357 to 438 ms, against 273 to 303. The dictionaries of 120 columns outgrow the cache |
| That, with no branch in the first probe | 339. So values wait until there are 8,192, and the probe was kept for those |
| Buckets of 131,072 rows | Four times the files for tables of a million rows. Not timed |
| Add gzip CSV, nested JSON Lines and `explode` to the training of the JVM's cache | No clear gain, in two pairs. A first load of JSON took 19.3 and 23.8 core-seconds against 20.8 and 23.2, and the best later one 4.7 and 5.0 against 4.0 and 4.3. Not committed |
| Pack a wide row into one nested value for its move | Not built: it would take about twice the bytes on the wire |

## The latest row of each key

DuckDB took no more for this than for a copy of the table, while we moved 200 columns once and stored them again. No method had over 5% of that, so tuning could not close the gap.

`ChosenRows` moves only the keys, the order and each row's number. The winners' numbers go back to the splits that read them, where a bitmap picks the rows inside the scan. A hash join would lose their order whenever it spilled, and the files would then depend on the pool.

Ties break on the other columns. Moving just the tied rows would need three more stages, so any tie starts the job afresh, and the narrow stages are wasted. Feeds with exact duplicates gain nothing.
The table's files keep the input's order, and so do not lie by the key.

On a pool of four, a worker was killed in each of two such jobs, and in one of `uuid()` with a fixed seed. All three wrote the bytes of the clean runs.

## Further shapes

One run each on the loaded machine at 6d8d466a, as core-seconds of Daybreak and of DuckDB, with equal answers. They are not in `bench/shapes`.

| Statement | Daybreak | DuckDB |
|---|--:|--:|
| `DISTINCT` of long texts | 7.6 | 6.6 |
| JSON Lines, exploded | 4.1 | 3.5 |
| `NOT IN` a small table | 10.3 | 10.1 |
| A left join with a small table | 11.9 | 11.8 |
| A share of each group's total | 10.3 | 11.1 |
| Flat columns into structs, lists and maps | 9.8 | 12.8 |
| `ORDER BY` | 9.6 | 12.6 |
| `UNION ALL` of two tables; an upsert by `NOT EXISTS` | 8.2; 7.5 | 11.2; 10.2 |
| The latest narrow row of each key | 11.2 | 15.3 |
| Masked columns | 6.2 | 9.8 |
| Daily totals; ten mixed partitions | 3.8; 7.7 | 6.7; 13.9 |

## What is left

| Shapes | Where the time goes |
|---|---|
| One gzip file | Its one task parses, and a third of that sums the columns, to find a row of totals |
| Nested values | They are put together row by row, and taken apart again: half of a copy's CPU. Passing leaves through would need a new kind of column |
| `unpivot`, and joins with a small table | They are hashed and sorted, though their order could be kept |
| `format_string`, `format_number` | The JDK's formatters take half of the shape |
| Any first job | It takes two to five times the CPU of the third, since the workers compile |
