# Spark's functions

The same text often means something else in Spark than in DuckDB, and neither complains. Spark's dialect needed over 300 functions, in two ANSI modes and any zone.

## Options

- **A vectorised kernel for each** would be the fastest, and would more than double `plan.Function`.
- **DuckDB's kernels, with corrections around them.** The earlier foreign forms did this. A correction names its argument twice, so nested calls doubled at each level.
- **Kernels over Java's own values,** by name. Spark's semantics are mostly those of `java.time`, `java.util.regex` and `BigDecimal`, so most take a line.

## Choice

Arithmetic, comparisons, substrings, parts of dates and arrays use the vectorised kernels. `LET` computes an argument once, which makes corrections safe.
The rest are in `engine.spark`. Regular expressions run on Java's engine, since nightly jobs look ahead and behind, which the linear engine cannot.
Their text counts each read, so a search can be interrupted.

## What recording found

The functions were written first, and then compared with Spark 4.1.4 on 11,974 expressions in three sessions. Of those, 149 differed, and 64 gave another value.

- A reduction lost a null: a step's result shared its array of nulls with the next element. DuckDB's cases had missed it.
- `unix_timestamp` cuts towards zero, while a cast rounds down.
- The difference of a `TIMESTAMP` and a `TIMESTAMP_NTZ` is taken on the clock, though the two are compared as instants.
- `try_add` also hides a failed cast of its operand.
- Java 17 prints some floats with one digit more than Java 25. That difference stays.

Constants have one row, which hid two bugs that queries over a small table then showed. A reduction took its start from another row after a null array,
and `collect_set` over a window kept duplicates. A new kernel that has state needs a query as well.

## What many rows found

`SparkRandomQueriesTest` draws joins, aggregates, windows, subqueries and set operations over 2,500 rows, in three sessions. Of the first 1,800, 1,770 agreed,
23 failed in Spark (the first 300 had a `>>` that it misreads there), 4 differed in ties that the grammar has since lost, and 3 showed the first row below.
Queries that were aimed at how Spark computes found the others, for far less work. All are mended.

| Our guess | Spark |
|---|---|
| `timestampadd(HOUR, 48, t)` follows the clock, as `INTERVAL 48 HOURS` does | It is elapsed time, and so are the hours of a `sequence` |
| The mean of a decimal is exact | Up to 11 digits it is two divisions of doubles, so a last 5 may round down |
| 0.07 of 100 rows is the seventh | The product is rounded up, to the eighth |
| A `CASE` can choose between intervals of months as between any values | Our form of them is no value, and gave a wrong date |
| `regexp_instr` counts as Java does, and `initcap` changes one character | Code points count, and `ß` becomes `Ss` |

## Differences that were at first only listed

| Difference | Options | Choice |
|---|---|---|
| `-0.0` | Columns with two zeros would change every hash, sort and nested value. A flag beside each value is exact, but must cross every operator | `NegativeZeros` follows a printed value back, and fails the job where a `-0.0` arises. Five recorded cases had passed only because the test ignored the sign |
| `approx_count_distinct` was exact | We had taken Spark's answer to be open. It is not: HyperLogLog++ depends on no order | Each value becomes a register and a rank, and the distinct ones are collected. The table of biases is that of stream-lib |
| NaN in `percentile_approx` | We had taken it for an effect of order | Spark drops the least value if the next is NaN, so the median of 1 and NaN is NaN |
| Names of columns | Refusing those not surely known would refuse `SELECT day + 1` at a prompt | A table of spellings, and types from the binder. Of 13,387 queries, 13,345 got Spark's names; nearly all the rest have one name twice |

An interval's type now has Spark's first and last field, which decide its text and its number.

Another 108 trial scripts found one more wrong answer: `GROUP BY` kept maps apart whose entries were in another order.
`percentile_approx` stays exact. Spark's is less so in groups of thousands, but it depends on how their rows were split:
the median of 0 to 5,000 is 2,499 from one partition and 2,500 from seven. The two agreed at 100 to 5,000 rows.

A further 1,100 queries showed that the readers of JSON, CSV and XML share fewer spellings than we had assumed. All three
reject a zone in a `TIMESTAMP_NTZ`, which a cast ignores. Only JSON takes a count of days for a date, and XML only an ISO date.

## Spark's own examples

Spark 4.1.4's jars have 1,108 example queries for scalar, aggregate and window functions. At `f23b263b`, before `VARIANT`, 889 were right (80.2%).

| Outcome | Examples |
|---|--:|
| The same types and text | 875 |
| The same but for last digits (8), the clock (5) or a tie that Spark leaves open (1) | 14 |
| Both fail | 34 |
| Only Spark fails, on `>>` within the query that prints the answer | 4 |
| Refused: mostly sketches, `VARIANT`, random values and stored intervals of months | 181 |

## Nested files, fuzzing and sizes

- Forty random columns, up to four deep and with 127 leaves, were read rightly from six files: two each of pyarrow, DuckDB and Spark, one of those in Hive's old layout.
  The three read Daybreak's copy rightly. A file of nine columns from the writer of Hive 2.3.9 was read rightly too, and is in `HiveFilesTest`.
- Four minutes of `storage/fuzz`, whose seeds have nested columns, tried 38,905 inputs and found nothing.
- A long run of `DamagedScriptsTest` stopped after 44 s on a bad `timeZone` option, which now has a clear error.
- On workers of 2 GB, arrays of a million elements were stored, sorted, reduced, joined and exploded, in at most 9 s a script.
  A key with a million values under `collect_list` took 2 s, and one with 20 million met the limit of 16 MiB in 1 s.

## Speed

The second night of `bench/compare-scripts` on four cores of a busy machine, one run each. Comet took 83.8 s and 322 s of CPU.
Its own `arrays_overlap` panics in one script, so Spark computes that. Its settings were not tuned on these scripts.

| Step | Night, s | CPU, s |
|---|--:|--:|
| At first, under a profiler. URLs had 21% of the samples and XML 13% | 29.9 | 114 |
| URLs cut as bytes, plain XML in one pass, plain `split`, `DistinctRows`, `CommonCalls`; under a profiler | 24.4 | 94 |
| Zones and patterns in a column remembered, nested columns counted in costs; no profiler | 18.9 | 73 |

The steps were not timed apart, and other work on the engine came in between. Alone, the script of URLs went from 32 to 14 s of CPU, and that of XML from 7.9 to 1.9.
One script was slower than on Comet, 2.7 s against 2.4: its scan looked too cheap to split. Counting its regular expressions did not help, since they lie above a join
that was judged alone. Counting its nested columns did (1.0 s). A small join under a costly projection still runs as one split.
