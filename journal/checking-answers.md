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

## Where DuckDB 1.5.1 was the one that was wrong

Each disagreement was read before the generator was steered away from it. So the figures in
`docs/sql.md` are for a grammar that avoids most of these, on a seed that had not been run before.

| Query | DuckDB gives | Right |
|---|---|---|
| `EXISTS (… WHERE b.k = a.k AND b.i <> a.i)` with a null `a.i` | true | false, as its own `count(*)` of those rows says |
| `count(*)` of `SELECT DISTINCT min(…)` with a correlated filter that no row passes | 0 | 1 |
| `round(7.0, -1)` | 0 | 10 |
| `round` of the least `BIGINT` to hundreds | …775700 | …775800 |
| `var_pop(x + 1e9)` | Differs from `var_pop(x)` in the tenth digit | The same value |

The generator also avoids three places where DuckDB is merely odd, and we do not follow it: it reads
the text `' - '` as the decimal 0, it drops the fraction where a `DECIMAL(38, 0)` meets another
decimal, and it forgets the type of a constant that folds to null. When an answer differs, the test
asks DuckDB again with its optimizer off, which settles a few more.
