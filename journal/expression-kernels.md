# Expression kernels and the choice of a regex library

## The shape

Eight JVMs warmed by 24 small jobs cannot afford code generated for each query, so kernels are
precompiled. Generated code was not built or measured. There are two kinds:

- Arithmetic, comparisons and common casts run a 64-bit loop that only notes whether anything
  overflowed. A batch that did is done again row by row in 128 bits, which widens it or names the row.
  Wide decimals get their fast path from the same rule.
- The other functions are one lambda a row over reused cursors (`RowWise`).

A subtree that depends on one string column runs once for each dictionary entry, but only after as many
rows have come as the dictionary has entries. An entry may fail although no surviving row has it, so a
failure there only turns the table off.

## Beside DuckDB

`bench features`, best of four, on a shared 32-core EPYC at a load of 45 to 78. The noise is large:
integer arithmetic came out at 4.3 times DuckDB's time in one run and 11.4 in the next, with no change
to it. The times are of whole queries, and about 20 ms of Daybreak's appear to be fixed. Read the
ratios as a list of suspects.

The first run, of 109 queries at 2 million rows, agreed on every answer. These were over 3:

| Feature | 2 M rows | Change | After, 10 M rows |
|---|--:|---|--:|
| Text to rounded integer | 5.4 | Round plain digits without `BigDecimal` | 0.8 |
| Round a decimal | 4.5 | A batch loop | 1.1 |
| Casts between numbers | 3.3 | A batch loop | 2.4 |
| `regexp_matches` | 7.2 | SafeRE | 2.5 |
| `regexp_full_match` | 6.6 | SafeRE | 0.8 |
| `regexp_extract` | 6.6 | SafeRE | not timed again |
| Date parts; `date_diff` | 5.5; 5.9 | A table of days, batch loops | not timed again |
| Integer arithmetic; division | 4.3; 4.2 | None | 11.4; 2.8 |
| Decimal product | 3.2 | None | 3.3 |
| `power` | 3.2 | None: `StrictMath` is what keeps the bits the same | 3.4 |
| `row_number() OVER ()`; `sum() OVER ()` | 4.1; 6.1 | None: both still buffer their input | not timed again |
| Median; `arg_max`; variance with correlation | 3.5; 3.4; 6.9 | None here | not timed again |

A short `IN` list was 2.9, and then 3.9 at 10 million rows.

Later runs at 10 million rows, at a load of 40 to 75, timed those again:

| Feature | Times DuckDB's, each run | Cause of what is left |
|---|---|---|
| Integer arithmetic | 4.4, 6.6, 4.3 as the JVM's first query; 2.1 later in a run | It is first in the list, so it pays for the JIT |
| Decimal product; date parts; `date_diff`; `regexp_extract` | 2.2; 2.4; 2.7; 1.5 | |
| `sum() OVER ()` | 6.5; then 0.9, 0.8 with [a second read](sql-front-end.md#totals-over-all-rows) | |
| Variance with correlation | 2.9, 4.1, 3.4 | Seven exact sums a row |
| Median | 5.3, 4.9, 3.6, 4.4 | A full sort |
| `row_number() OVER ()` | 11.2, 10.6, 4.5 | DuckDB numbers rows as they come, in 13 ms. Numbers that do not depend on arrival need all rows first |

## Regular expressions

The first version used RE2/J (commit 5c8be58), on the guess that a port of RE2 would be about as fast
as RE2. It has no DFA. Nanoseconds a row, 300,000 strings, best of five:

| Library | Find in 60 bytes | Full match of 20 bytes | Extract a group |
|---|--:|--:|--:|
| RE2/J 1.8 | 1,422 | 770 | 1,558 |
| Trino's fork 1.7 | 216 | 614 | 1,005 |
| SafeRE 1.1.0, from a `String` | 392 | 112 | 378 |

Trino's fork also needs two more libraries, one of which tries to attach to the JVM. SafeRE has no
dependency and reads UTF-8 in place, but it takes Java's syntax: `[[:digit:]]` and `a$` silently gave
other answers than RE2. `Re2Syntax` rewrites patterns, and a test compares 4,000 random ones with DuckDB.

## What the oracle showed

`ScalarKernelsTest` compares about 300 expressions with DuckDB row by row, errors included. It found
that `substring` cut its start to the string too early. It also found places where DuckDB is at odds
with itself: `substring` differs between ASCII and other columns, and `count(*)` over a frame that ends
before it starts is -1. Those cases, and the others under "Differences" in `docs/engine.md`, are left
out of the comparison.
