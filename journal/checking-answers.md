# Finding wrong answers

## The problem

The night has twelve shapes of query and TPC has 121, all over tidy data. A wrong answer needs only
a null in a key, an empty piece of a window, or two operators that have never met.

## The method

`RandomQueriesTest` writes typed queries from a small grammar, over tables with nulls, extremes and a
key that has two fifths of the rows. Each runs on DuckDB and on three shapes of pool. A small
`Sizing` makes 3,000 rows take the paths of large tables, so a query costs tens of milliseconds, and
the shapes check each other without any oracle.

Queries are written so that their answer cannot depend on order: whatever picks rows sorts on every
column, and the doubles are eighths, whose sums are exact. The alternative, loose comparison, would
have hidden the window fault below.

We first meant to require that both engines fail on the same queries. They cannot: whether a row that
overflows is ever computed depends on the plan. One-sided failures are counted, and ours are bounded.

## What it found

| Fault | Found by |
|---|---|
| A hot window that was cut into pieces missed a tie when some pieces were empty | 2 of 12,000 random queries, as bytes that depended on the pool |
| A subquery's result was joined in again by an outer query | 1 of 3,000 |
| `SELECT DISTINCT` could not be ordered by a subquery's column | 3 or more of 12,000 |
| The stager never ended if a join had one column in two keys | A written case, and then random queries |
| A constant key under `ROLLUP` was not null in the totals | Odd queries, written one by one |
| Rows in an `IN` list did not treat nulls as DuckDB does | The same |
| A bare `LIMIT` over an ordered subquery took other rows than DuckDB | Reading the oracle, which adds an `ORDER BY` and so hid it |

TPC-H and TPC-DS, once they ran under this comparison, found nothing. The last three lines show the
generator's weakness: it writes only the shapes that we thought of.

The grammar was then widened with lateral, band and many-key joins, `DISTINCT ON`, ordered aggregates,
windows over groups and intervals. Three fresh seeds of 20,000 gave two, no and one different answer, and
each time DuckDB contradicted itself. Over 90,000 rows, 1 of 1,700 found [an endless spill](memory-pool.md#scratch).

## Queries as analysts write them

A model wrote about 1,270 queries and expressions from its memory of DuckDB, Trino and Spark, aiming at
the edges of what we take, and a script compared each with DuckDB. Of the first 936, 445 agreed and 375 were refused.
These gave other answers without an error, and were mended:

| Query | What we gave |
|---|---|
| `row_number() OVER ()`, `lag`, `string_agg`, `LIMIT` two steps above an ordered subquery | The order of the columns. The manual excused it, but nobody who writes such a query would look there |
| Parts and text of intervals; an interval divided by 7 | [Each 24 hours as a day](sql-front-end.md#intervals); a microsecond less |
| `reverse` of an accent | The accent on another letter |
| `TRY_CAST('2024-01-01 10' AS DATE)` | Null |
| `GROUP BY ALL` with only constants | One row |
| `ORDER BY a`, with two columns of that name | The first one's order |

A second script called every function that both engines have with random arguments of every type, 14,000
times. It found five more: `median` of a `TIME` did not interpolate, `regr_intercept(DISTINCT …)` took
each argument's values apart, `>>` used its left side's width, `trunc` of an infinity to tens was 0,
and a long negative decimal was one bit off as a double. The tolerance had hidden the last, until `cos` magnified it.

The commonest refusals were then built, and the queries that they made pass are `cases/everyday.sql`
and `cases/tables.sql`. What is left is mostly rare functions, columns of lists, and time zones as a type.

## The listed differences, read again

The manual's list of differences had become a place to leave faults. Each line was read for a value that
changes without an error, and that determinism does not force.

| Fault | Cause and change |
|---|---|
| `//` and `median` took a true `DECIMAL(38, 0)` for an integer, and an unsigned 64-bit column for a decimal | That type stood for `HUGEINT`, which is now a kind of its own that kernels hold as a decimal. A flag in `Type` would have touched less of the engine, but changed every stored type |
| A negative quantile of a decimal of over 18 digits was one last digit lower | DuckDB rounds those towards zero, and narrower ones down. The first case for the line above found it |
| An infinite date from DuckDB's Parquet had the year 5,881,580, and `TRY_CAST('infinity' AS DATE)` was null | It is now a value that can be compared, cast and written, and arithmetic on it fails. Refusing the file was simpler, but `valid_to > today` had been right |

Of the 51 queries of seed 7349 that failed only here, 28 overflow on a real row of the table, which
DuckDB's order of conditions, or its folding of them, happens to skip. We left those. The other 23 were refused for a
correlated `LIMIT` or window, though most had one that only lay inside a correlated subquery. That part
is now computed once and shared, and two fresh seeds had 3 and 4 such refusals.

## Where DuckDB 1.5.1 was the one that was wrong

Each disagreement was read before the generator was steered away from it. So the figures in
`docs/sql.md` are for a grammar that avoids most of these, on a seed that had not been run before.

| Query | DuckDB gives | Right |
|---|---|---|
| `EXISTS (… WHERE b.k = a.k AND b.i <> a.i)` with a null `a.i` | true | false, as its own `count(*)` of those rows says |
| `count(*)` of `SELECT DISTINCT min(…)` with a correlated filter that no row passes | 0 | 1 |
| `try(k * k)` inside a `CASE` | 37, or -1 | A square |
| `OVER (w ROWS 1 PRECEDING)`, where `w` takes its partition from another window | Rows of other partitions | Those of its own |
| `(a, b) NOT IN (…)` where the subquery has any null | Null for every row | True if a known value differs |
| `count(*)` of a correlated `SELECT max(…) … UNION ALL …` that no row passes. It was 2 of 20,000 queries of seed 5081 | 0 | 2, as it gives with a constant in place of the outer column |
| A `DECIMAL(27, 4)` of -0.0005 `IN` a subquery that gives 0.00 as a `DECIMAL(38, 2)`. The generator still writes this, once in 20,000 queries of seed 7349 | true | false, as its own `=` says |
| `RANGE 1.5 PRECEDING` over a `DECIMAL(38, 0)` | Rows that are 2 away | Those that it gives for a `DECIMAL(9, 0)` |
| `round(7.0, -1)` | 0 | 10 |
| `round` of the least `BIGINT` to hundreds | …775700 | …775800 |
| `var_pop(x + 1e9)` | Differs from `var_pop(x)` in the tenth digit | The same value |

The lost rows of correlated aggregates are avoided only where the aggregate has no key, and `cases/subqueries.sql`
holds their right answers. The generator also avoids two places where DuckDB is merely odd, and we do
not follow it: it reads the text `' - '` as the decimal 0, and it formats a negated NaN as `-nan`. When an answer differs, the test
asks DuckDB again with its optimizer off, which settles a few more.
