# Functions on bytes, and what making a table costs

## The problem

A night mostly loads and cleans tables. In Spark's dialect that took up to seven times DuckDB's CPU: each call made a `String`, and then a parser, a matcher or a `BigDecimal`.
The goal was at most DuckDB's CPU and 1.5 times its time, for each of 15 statements. With these changes, five met it. Of 32 further ones (†), eleven did.

## The design

A library defines what each function means. A `Shortcut` does the usual rows on bytes, and declines any other, which then goes to the library. So the fast code never has to know an odd case, only to see one.
`ShortcutsTest` compares the two on random texts. Calls of one text share one parse (`Siblings`), and a call that is written twice is made once (`CommonCalls`). Both dialects use `engine.parse`.

## Every run

`bench/shapes` with seed 40961 and scale 0.6, which nothing was tuned on. Cells are wall seconds / core-seconds, the leader's included. The ratios are the medians of the three pairs. All answers agree.
One 32-core AMD EPYC ran four quarters of the list at once, each on eight cores. The run of 5c566c42 and the last of b9d0080f waited for their host, so they read high: DuckDB took about a fifth more beside the first.
The writers changed between the two commits as well.

| Shape | 5c566c42 | b9d0080f | DuckDB 1.5.1 | Ratios |
|---|---|---|---|---|
| `wide_latest` | 3.76/23.67 | 2.91/17.74, 2.77/16.71, 2.81/17.13 | 1.17/7.55, 1.16/7.17, 1.23/7.44 | 2.39 / 2.33 |
| `nested_explode` | 1.08/6.19 | 1.16/3.37, 1.17/3.43, 1.24/3.48 | 0.32/1.95, 0.29/1.63, 0.30/1.84 | 4.03 / 1.89 |
| `ingest_one_csv_gz` | 3.62/4.62 | 2.54/4.34, 2.58/4.39, 2.66/4.69 | 1.00/2.82, 0.92/2.39, 1.12/3.30 | 2.54 / 1.54 |
| `nested_copy` | 0.83/4.52 | 0.70/3.05, 0.65/3.13, 0.68/3.38 | 0.35/2.03, 0.31/1.91, 0.41/2.27 | 2.00 / 1.50 |
| `nested_collect` | 2.85/13.87 | 2.50/12.32, 2.71/12.32, 2.31/12.99 | 1.20/8.57, 1.18/8.60, 1.26/9.27 | 2.08 / 1.43 |
| `wide_distinct` | 4.12/27.37 | 2.35/14.60, 2.38/14.51, 3.32/20.67 | 1.50/10.29, 1.37/9.55, 2.71/16.04 | 1.57 / 1.42 |
| `ingest_jsonl` | 2.51/16.13 | 1.23/7.01, 1.09/6.20, 1.06/5.83 | 0.77/5.27, 0.67/4.74, 0.63/4.08 | 1.63 / 1.33 |
| `json_paths` | 2.58/16.65 | 0.54/2.40, 0.41/1.79, 0.53/2.59 | 0.31/2.10, 0.32/2.21, 0.33/2.27 | 1.61 / 1.14 |
| `ingest_csv_gz` | 1.50/8.95 | 1.35/7.95, 1.18/6.71, 1.38/8.43 | 1.15/6.42, 1.12/6.16, 1.37/7.55 | 1.05 / 1.12 |
| `nested_lambdas` | 1.37/4.76 | 1.05/3.11, 0.87/2.64, 0.90/2.97 | 0.39/2.32, 0.51/2.66, 0.43/2.67 | 2.09 / 1.11 |
| `wide_copy` | 2.33/10.25 | 1.61/6.58, 1.52/6.72, 1.52/6.79 | 1.11/7.93, 1.03/7.03, 0.95/6.18 | 1.48 / 0.96 |
| `string_functions` | 2.17/14.25 | 0.86/4.54, 0.97/5.19, 0.84/4.57 | 0.89/6.16, 0.94/6.58, 1.03/6.65 | 0.97 / 0.74 |
| `load_partitioned` | 2.96/18.64 | 1.46/8.53, 1.33/7.78, 1.49/8.41 | 1.90/12.75, 1.76/11.51, 1.79/11.54 | 0.77 / 0.68 |
| `regex_extract` | 2.40/15.18 | 0.54/2.79, 0.61/3.07, 0.69/3.25 | 0.98/6.46, 0.85/5.66, 1.03/7.09 | 0.67 / 0.46 |
| `regex_replace` | 2.71/17.24 | 0.87/4.19, 0.80/4.20, 0.84/4.15 | 1.66/10.92, 1.61/11.33, 1.48/10.66 | 0.52 / 0.38 |
| `new_ids` † | 3.65/22.16 | 2.91/17.86, 2.97/17.96, 3.24/20.10 | 0.74/5.16, 0.96/5.29, 1.07/6.97 | 3.09 / 3.40 |
| `ids_in_order` † | 2.40/12.55 | 2.28/11.32, 2.36/12.12, 2.23/11.96 | 4.75/4.76, 4.87/4.87, 7.37/7.19 | 0.48 / 2.38 |
| `days_of_spans` † | 1.10/5.59 | 0.82/3.62, 0.86/3.99, 1.13/4.96 | 0.26/1.95, 0.26/1.98, 0.47/3.17 | 3.15 / 1.86 |
| `long_case` † | 4.45/30.10 | 2.44/13.85, 2.39/12.19, 3.22/17.30 | 1.00/7.59, 0.93/7.14, 1.40/10.67 | 2.44 / 1.71 |
| `formatted` † | 1.14/6.58 | 0.83/4.65, 0.84/5.17, 1.24/6.83 | 0.38/2.81, 0.36/2.72, 0.62/4.45 | 2.18 / 1.65 |
| `from_json` † | 1.39/8.29 | 0.58/2.67, 0.61/2.88, 0.58/2.78 | 0.22/1.48, 0.30/1.91, 0.23/1.69 | 2.52 / 1.64 |
| `unpivot` † | 0.65/2.94 | 0.44/1.70, 0.53/2.14, 0.50/2.05 | 0.15/1.09, 0.19/1.23, 0.29/1.58 | 2.79 / 1.56 |
| `snapshot_diff` † | 1.17/5.82 | 0.88/4.34, 0.87/4.13, 0.91/4.46 | 0.44/3.11, 0.39/2.76, 0.41/2.90 | 2.22 / 1.50 |
| `text_to_types` † | 1.67/9.89 | 0.98/5.67, 0.97/5.80, 1.20/7.15 | 0.54/3.65, 0.59/3.91, 0.69/4.90 | 1.74 / 1.48 |
| `wide_row_hash` † | 4.51/18.45 | 3.03/13.31, 2.08/13.11, 4.12/17.88 | 1.57/10.18, 1.29/9.24, 1.76/12.76 | 1.93 / 1.40 |
| `encodings` † | 1.52/9.59 | 1.21/7.38, 1.29/8.08, 1.27/7.83 | 0.87/5.47, 0.93/5.99, 0.90/5.73 | 1.39 / 1.35 |
| `pivot` † | 1.40/6.84 | 1.44/7.25, 1.10/5.46, 1.28/6.54 | 0.73/5.26, 0.71/5.13, 0.76/5.37 | 1.68 / 1.22 |
| `arrays` † | 1.51/9.09 | 0.97/5.48, 1.13/5.92, 0.95/5.62 | 0.84/4.49, 0.83/4.88, 0.77/4.66 | 1.23 / 1.21 |
| `words` † | 1.67/10.12 | 0.88/4.47, 1.08/4.73, 1.03/4.87 | 0.59/3.70, 0.60/4.18, 0.54/3.81 | 1.80 / 1.21 |
| `to_json` † | 1.53/8.37 | 0.84/4.18, 0.87/4.56, 0.84/4.63 | 0.66/3.82, 0.66/3.83, 0.54/3.62 | 1.32 / 1.19 |
| `wide_cleaned` † | 5.08/22.13 | 1.63/9.20, 2.13/8.84, 3.43/13.94 | 1.14/7.77, 1.35/9.18, 1.63/11.53 | 1.58 / 1.18 |
| `numbered` † | 1.07/4.23 | 0.82/3.63, 0.92/3.83, 0.87/3.88 | 0.35/2.61, 0.46/3.30, 0.49/3.55 | 2.00 / 1.16 |
| `union_of_60` † | 0.95/4.64 | 0.74/3.02, 0.63/2.71, 0.90/4.03 | 0.51/2.58, 0.46/2.43, 0.65/3.48 | 1.38 / 1.16 |
| `wide_to_text` † | 4.68/20.84 | 3.59/14.82, 3.19/14.23, 3.50/22.98 | 1.87/13.77, 1.81/13.27, 2.89/19.26 | 1.76 / 1.08 |
| `money` † | 1.28/7.71 | 0.81/4.50, 0.97/5.52, 0.99/5.39 | 0.63/4.77, 0.74/5.37, 0.63/4.78 | 1.31 / 1.03 |
| `text_to_map` † | 1.57/9.56 | 0.95/5.23, 0.94/5.39, 1.00/5.07 | 0.74/4.95, 0.83/5.59, 0.77/5.42 | 1.28 / 0.96 |
| `loose_times` † | 0.72/3.36 | 0.35/1.12, 0.36/1.23, 0.35/1.13 | 0.17/1.06, 0.19/1.32, 0.19/1.18 | 1.89 / 0.96 |
| `latest_order` † | 1.90/9.80 | 1.61/8.45, 1.57/8.93, 1.72/9.05 | 1.38/9.95, 1.30/9.73, 1.42/10.69 | 1.21 / 0.85 |
| `clean_text` † | 1.61/9.52 | 0.90/5.20, 0.92/5.35, 0.94/5.20 | 0.85/5.76, 0.97/6.52, 0.85/6.22 | 1.06 / 0.84 |
| `history` † | 1.45/8.75 | 1.22/6.25, 1.06/6.21, 1.11/6.34 | 0.99/6.87, 1.19/8.30, 1.09/7.62 | 1.02 / 0.83 |
| `rolling` † | 1.30/6.98 | 0.97/5.24, 0.96/5.15, 1.01/5.55 | 0.91/6.47, 0.94/6.70, 0.94/6.73 | 1.07 / 0.81 |
| `sets` † | 2.62/16.06 | 1.91/11.34, 2.11/12.63, 1.82/10.94 | 1.92/13.89, 2.20/16.30, 2.17/15.53 | 0.96 / 0.77 |
| `sessions` † | 1.30/6.45 | 0.92/4.77, 0.89/4.76, 1.07/5.46 | 0.98/6.61, 1.00/6.90, 0.98/6.68 | 0.94 / 0.72 |
| `calendar` † | 0.78/4.20 | 0.45/1.67, 0.39/1.59, 0.43/1.68 | 0.41/2.69, 0.41/2.71, 0.45/3.03 | 0.96 / 0.59 |
| `percentiles` † | 1.06/5.21 | 1.06/5.58, 0.90/4.51, 0.97/4.53 | 1.48/8.13, 1.86/8.79, 2.39/11.02 | 0.48 / 0.51 |
| `urls` † | 0.70/3.08 | 0.59/2.59, 0.66/3.13, 0.55/2.72 | 0.79/5.40, 0.87/5.99, 0.89/6.40 | 0.75 / 0.48 |
| `cube` † | 0.86/2.79 | 0.62/2.16, 0.60/2.11, 0.62/2.21 | 0.74/5.53, 0.91/6.77, 0.80/6.11 | 0.77 / 0.36 |

## What each change gained

These are single runs on a loaded machine, at scale 0.25 with one worker, so only large factors count. The JSON, pattern and CSV shortcuts were not timed apart from each other.
Timing 140 calls one by one found more than the shapes did: the slowest were all slow only for some values.

| Change | Measured on | Before | After |
|---|---|--:|--:|
| Seek a final sigma only in text that has a sigma | `lower` of text beyond ASCII, ns a row | 3,270 | 390 |
| Reject by its shape a text that has digits but is no number | `try_cast` to `DOUBLE`, ns | 3,790 | 840 |
| Short arrays take their comparisons in step, as one batch | `array_sort` with a lambda, ns | 3,430 | 880 |
| Compare elements by their first eight bytes, and search short arrays unsorted | `array_union`, ns | 2,430 | 1,030 |
| Myers's bit vectors | `levenshtein`, ns | 1,980 | 320 |
| Spell Spark's pattern as a format of `strptime` | `to_timestamp` by `M/d/yyyy h:mm a`, ns | 1,930 | 440 |
| Named classes in `ByteMatcher` | `regexp_replace` of `[^\p{L}\p{N}]+`, ns | 1,870 | 360 |
| Share `lower` and `%` between the branches of a `CASE` | `long_case`, core-s | 11.6 | 5.0 |
| Round a double by comparing it with the half | `wide_cleaned`, core-s | 7.7 | 5.0 |
| Print short doubles as integers | `wide_row_hash`, core-s | 7.3 | 5.7 |
| Spare bits in long keys | `wide_distinct`, core-s | 12.5 | 10.5 |
| A whole word for a field of over 48 bits | The key table's share of that | 42% | 14% |

Spare bits alone did less than hoped. Forty columns of doubles each met their first 0.0 in another batch, and each repacked the table.
Passing wide rows by the partial `TopPerGroup` sooner halved the share of `Contenders`, and left `wide_latest` as it was (8.3 and 8.5).

Through PySpark, `wide_cleaned` as 198 calls of `withColumn` took 5.3 core-seconds, `union_of_60` 2.7 and `json_paths` 1.0: what their SQL takes.
At scale 0.003 most shapes take 0.25 to 0.5 s either way, where DuckDB takes under 0.1. That is a statement's fixed cost.

## What is left

That was a sort and a move of every row for `uuid()` and for wide windows, Parquet's levels, and one task for a gzip file. [Later work](cheaper-tables.md) took these up.

## Checked by someone else

A reviewer (a model) compared the shortcuts with Spark 4.1.4 on Java 21, with DuckDB 1.5.1 and with 0.5.0, through running pools. The texts were seeded, with escapes, surrogates, repeated keys, damage, seven zones and the years 1 to 9999.

| Compared with | Values | Differ from 0.5.0 |
|---|--:|--:|
| Spark: JSON, VARIANT, CSV, patterns, casts and times | 1,287,600 | 0 |
| DuckDB: patterns, times and JSON | 484,800 | 0 |
| DuckDB: rows of JSON paths, and of nested JSON Lines | 26,864 | 0 |

It did find [answers that 0.5.0 also had wrong](bugs/odd-texts-differ-from-spark.md). After the changes above, 300,600 fresh values differed from Spark's in two, both of the `json_tuple` that is noted there.
