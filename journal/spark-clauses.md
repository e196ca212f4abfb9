# Spark's clauses on one binder

## The problem

The same clause may mean something else in Spark. `Dialect` covers values, but names and clauses are the binder's.
A second binder would repeat grouping, windows and decorrelation, so the one binder asks `Context.spark` where they differ.

## What Spark 4.1.4 showed

We wrote the rules from memory, and then compared 162 scripts: 24 differed. After mending those, 900 random queries over clauses showed the last three rows.

| Our guess | Spark |
|---|---|
| `x IN (SELECT …)` is null if nothing matches and a null is involved | It is false, and so is `NOT IN`. We follow it |
| Text meets that subquery's numbers as in `=` | They meet as in a `UNION`, so with ANSI mode off `'07'` is not 7 |
| Two aliases of one value are one key of a `ROLLUP` | They are two, as in DuckDB |
| `GROUP BY ALL` leaves constants out | They are keys |
| A chain of `UNION` has one type | Each step widens, so 1, 2.50 and `'x'` give `'1.00'` |
| `PIVOT` compares as `=` does | It casts each value to the column's type |
| `USING` moves its columns first only under a bare star | Under `t.*` too |
| In `HAVING`, a key wins over an alias | Under grouping sets `n > 4` reads the key, but `n > 4.5` the alias. We refuse such a name |
| A `NOT` further out sees the null of an `IN` | It is moved inwards first |
| A subquery can be a key of a `ROLLUP` | It is never null there. We refuse it |

Spark failed on about 50 of the random queries that we answer, mostly where an aggregate in `ORDER BY` reads a column that an alias hides.

Of 900 more, with new seeds, 818 agreed, 12 were refused, 33 failed in both and 37 only in Spark. They had no comma between tables.
An independent tester (a model) found that `a, b RIGHT JOIN c` differed: in Spark a comma binds as tightly as `JOIN`.

## Scripts

Views become `WITH` queries, and functions and variables are written out at each use. So a script is one plan, and is pinned as any query is.
Spark looks a view's names up each time it is used, and we do so once. The two differ only if a name changes in between, which is refused.

`${name}` is filled in two passes. With one, `SET a=${p}` would turn a parameter into the script's own text, which may hold clauses.

## Queries that read themselves

Writing out Spark's 100 levels would make every plan 100 times as large. So `Node.Recursion` keeps one step, and the stager copies it while the last level has rows.
A hundred levels of one row took 7 s on a busy local pool. A tree of 4 million rows and 22 levels took 9 s, and gave the same answer when the leader and a worker were killed.

## What parses

Of the 552 statements in `hql/` of wikimedia/analytics-refinery, with their variables filled from their usage comments or with stand-ins, 551 parse. The other lacks a comma.
Of those, 232 are refused by name. Nearly all of 169 declare a table over files at a `LOCATION`, which is done once and not every night. Another 47 load Java code, and 16 define a view over files.

All 25 scripts of a trial night parse. Their 33 queries ran on a local pool of two workers, with each `CREATE TABLE AS` as a job with an Iceberg output.
The 13 scripts that need no other change of a table gave Spark's names, types and rows.
