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

## Spark's own examples

Spark 4.1.4's jars have 1,115 example queries for its functions.

| Outcome | Examples |
|---|--:|
| The same types and text, or both fail | 879 |
| The same but for last digits (5), the clock (5) or a tie that Spark leaves open (1) | 11 |
| Only Spark fails, on a bad escape in `LIKE` | 2 |
| Refused: mostly sketches, `VARIANT`, `TIME`, encryption and stored intervals of months | 223 |

## Speed

Thirty-three queries of nightly scripts over 20 million rows took 71 s in `reference`, and 223 s in plain Spark, each on the same four cores.
That is one run of each on a heavily loaded machine, so it shows only where to look. Two queries took 31 s of the 71.
In one, the JDK's XPath had 79% of the samples, and in the other, parsing URLs had 61%. `PlainXmlPath` and `UrlParts` now take the everyday forms,
and give the same bytes. Their gain has not been timed.
