# A grammar of our own

## The problem

[Calcite's parser](sql-front-end.md) read neither dialect. Three passes rewrote its tokens, `a || b` travelled as two additions, and
lambdas, nested types and Spark's strings would each have needed more markers. It also took
[seconds for a long chain](bugs/long-like-chain-refused.md).

## The design

`Sql.g4` is one ANTLR grammar for both dialects. Readers in `sql.syntax` turn its parse tree into sealed records.

| Choice | Why |
|---|---|
| Operators are parsed as a flat row, and grouped by a table | The dialects disagree on `^`, `\|\|` and `IN`. A chain of 1,000 terms needs no recursion |
| No two alternatives start with a parenthesis and an expression | ANTLR would read ahead to the closing one, at every level. `((SELECT 1) UNION SELECT 2)` is a value and then the rest of a query |
| Only the SLL mode, with no second pass | Where two readings are possible the first wins, and a bad text costs no more than a good one |
| Keywords are looked up in a map | The lexer's automaton stays small, and needs no rules for letter case |
| All positions are equal | Two subqueries are the same key of a `GROUP BY` if their records are equal |

## Parse time

CPU milliseconds of the parsing thread, in three alternating runs of a fresh JVM. The machine was busy.

| Text | Calcite (0.3.0) | ANTLR |
|---|---|---|
| The first query | 362, 432, 416 | 157, 173, 157 |
| The next 399 of `cases/*.sql` | 648, 661, 647 | 484, 538, 525 |
| Those 400 ten times, once warm | 1,870, 1,924, 1,797 | 566, 489, 451 |
| 400 terms of `LIKE` | 1,030, 1,244, 1,016 | 6, 7, 6 |
| An `IN` of 40,000 numbers | 296, 306, 306 | 75, 84, 83 |
| `trim(FROM …)`, 60 deep | 26, 24, 24 | 149, 150, 151 |
| `interval - (…)` around subqueries, 60 deep | 6, 6, 5 | 53, 71, 60 |

The last two break the rule against reading ahead: `FROM` may also start a query, and `interval` may be a column.

## Keeping every answer

Both parsers compiled the test queries, each keyword as a name in nine places, and 60,000 damaged or random texts, three times with new seeds. We compared plans and column names.

| Found | Outcome |
|---|---|
| `= ANY` bound more tightly than `=`, a cast could follow `IS NULL`, and `desc` or `end` could be an alias without `AS` | Kept |
| Strings and words such as `all` as aliases without `AS`, and `a \|\| NOT b` | Now syntax errors |
| `a IS DISTINCT FROM b <=> c` grouped to the left | It now groups to the right, like the other comparisons there |
| [A parameter in parentheses](bugs/parameter-in-parentheses.md) was not checked | A bug of the old parser |

## What failed

`ARRAY` could at first be the name of a plain type. Then `1::ARRAY<ARRAY<…` is also a chain of comparisons, and 20,000 levels took 6.6 s to refuse.
