# How much of Calcite to use

Calcite's parser has since given way to [a grammar of our own](own-grammar.md).

## The problem

Answers must be DuckDB's, type for type, and the leader plans 80 jobs in the night's first four
seconds, on a JVM that has seen 24. The first design ran all of Calcite: the parser, the validator,
`SqlToRelConverter` and the decorrelator, with our own typing laid over the result.

## Calcite's pipeline, or its parser with our binder

`PlanningCost` runs both on the night's 80 queries, after a warm-up of 24. It is in commit d80c563,
and was then removed. Its Calcite side stops at the decorrelated plan, so it leaves out the
translation to our operators that the design would have needed. The figures are CPU time in three
alternating runs on a busy machine; the process's time includes the JIT's.

| Front end | Planning thread, ms | Process, ms | The warm-up's thread, ms |
|---|---|---|---|
| Calcite's pipeline | 1,084, 999, 1,096 | 3,470, 3,400, 3,690 | 2,315, 2,540, 2,452 |
| Parser and binder (kept) | 365, 271, 334 | 1,500, 1,130, 1,340 | 882, 742, 771 |

Speed alone would not have decided it. The validator writes casts from its own types into the tree,
and afterwards they cannot be told from the user's:

| Query | Calcite's plan | DuckDB |
|---|---|---|
| `SELECT i / 2 … UNION ALL SELECT a_bigint …` | `CAST(i / 2 AS BIGINT)` | a `DOUBLE`, so 2.5 stays 2.5 |
| `avg(i) OVER ()` | `CAST(SUM / COUNT AS INTEGER)` | a `DOUBLE` |
| `coalesce(d / 3, 0)` | `CAST(d / 3 AS DECIMAL(19, 6))` | a `DOUBLE` |

We considered hiding every scalar call from Calcite behind an untyped operator, and keeping only its
name resolution and decorrelation. That was not built: it needs a rewrite before Calcite and a
translation after it, which we judged to be as much code as binding directly. The price of the choice
is that scopes, grouping and decorrelation are ours to get right.

## The parser is not DuckDB's either

Babel reads some valid DuckDB text without complaint and with another meaning. `Dialect` rewrites
tokens between Calcite's lexer and its grammar, so positions still point into the user's text.

| Text | Babel reads | The rewrite |
|---|---|---|
| `a // 2` | `a`, and a comment | an operator with the precedence of `*` |
| `a + b::INT` | `(a + b)::INT` | a subscript, which binds tightly |
| `t SEMI JOIN u` | an inner join, with the alias `SEMI` | `LEFT SEMI JOIN` |
| `a, b RIGHT JOIN c` | `(a, b) RIGHT JOIN c` | regrouped by the binder |
| `'n' \|\| i + 1` | `('n' \|\| i) + 1` | regrouped around a marker |

All keywords but those that shape a query become plain names, so columns may be called `date`,
`value` or `user`. A grammar of our own would be cleaner than the markers, and we would reconsider
that if the list grew much longer.

## What we assume of Calcite's parser

These were read against the sources of calcite-core 1.42.0: the generated `SqlParserImpl`, whose
productions Babel shares, `SqlLiteral`, `SqlIdentifier` and `SqlCase`. The last five rows were read against
`SqlBabelParserImpl`, `SqlPivot`, `SqlUnpivot` and `SqlStdOperatorTable`. Babel's own additions were
tried by query only. Nothing of Calcite but its parser and syntax tree is used.

| Assumption | What the source does | Outcome |
|---|---|---|
| The tree is no larger than the text | `SqlCase.createSwitched` puts the one operand of a `CASE` under every `WHEN` | Wrong. Sixty nested operands, 2 KB of text, made 2^60 parts for our depth check to walk. It now counts parts too |
| The parser has limits of its own | Only a name's length. It recurses for nested parentheses, queries and `CASE` | Size and nesting are checked on the tokens, before it runs |
| Errors are `ParseException`s | Also `CalciteContextException`, `TokenMgrError` from the lexer, and assertions in the constructors of nodes | All are caught. We skip `normalizeException`, which builds a second parser to list the expected words |
| A marker cannot be a user's name | A quoted name gives the same node, but for a flag on its position | Wrong: `1 + "$concat" + 2` was a concatenation. The flag is now read |
| A name's text tells its parts | `toString` joins them with dots | Wrong: `ORDER BY a.b` chose the alias `"a.b"`. Mended |
| Comments are DuckDB's | They do not nest | Wrong: the rest of an outer comment was read as SQL. `Lexer` now finds their ends |
| Only standard clauses parse | Babel takes `SELECT … BY k`, which `SqlByRewriter` turns into a grouping | `BY` is a keyword only after `GROUP`, `ORDER` and `PARTITION` |
| `IS DISTINCT FROM` binds as in DuckDB | By query: it binds as tightly as `>` | Wrong for `a IS DISTINCT FROM b > c`, which is now refused |
| Markers can be regrouped in the tree | It keeps no parentheses | Wrong: `(a & b) + 1` and `a & b + 1` are one tree. Such a group is now wrapped in a call |
| A function has one name | `s.concat(x)` is a function with a name of two parts | Wrong: `s` was dropped. It is now the first argument |
| Quotes are doubled, and a backslash is plain | So in `parseString` and `stripQuotes`; `E'…'` has escapes | Holds |
| A literal is valid Unicode | By query: an escape gives one UTF-16 unit, paired or not | Wrong: half a pair could not be encoded for the log. It is now refused |
| Numbers are exact | A `BigDecimal` of any length. `5.` has scale 0 | Values hold. `5.` is now cast to a decimal. `.5` and `00.1` get other precisions than in DuckDB |
| `WHERE` can stand alone | It is read only after `FROM` | `Shorthands` adds a `FROM` of one row |
| Each query of a `WITH RECURSIVE` is marked so | `WithList` gives the flag to every item | Holds |
| The table of a `PIVOT` or `UNPIVOT` is its first operand, and an entry is a list, perhaps under `AS` | `getOperandList`, `AddPivotValue`, `AddUnpivotValue` | Holds |
| `UNPIVOT` drops nulls unless told otherwise | `Unpivot` | Holds |
| `usedColumnNames` gives the columns that a `PIVOT` does not group by | It gives the last part of every identifier in the aggregates, column or not | Holds where it was tried: the names of types and units do not count, in 13 queries that agree with DuckDB. A subquery's names do, and DuckDB refuses that query |
| A marker between two `+`, or two `*` or `%`, stays in one chain | They bind to the left, at precedence 40 and 60 | Holds |

## Subqueries

Every subquery in an expression is first written as trees that give exactly one row. A value is
`count` and `min`, with an error above one row; `IN` is an `EXISTS` and two counts, for its null rules.
That leaves two joins to decorrelate: the one-row join, and semi and anti joins for conjuncts.

Correlated filters are lifted into the join where they can pass the operators above them, which
reads each table once. Otherwise the subquery runs for all distinct outer values at once. Those come
from a copy of the outer query before its other subqueries, so that several do not multiply. A copy
of a `LIMIT` or a window could break ties differently once its columns are pruned, so in that case
the outer rows are computed once and shared.

`NOT IN` reads its subquery twice. A null-aware anti join would read it once, but would need another
kind of join in the engine and the planner. It was not built.

## Quantiles

`median`, `mode` and the quantiles are a window followed by `min`, not a kernel that collects each
group's values. So they spill, and a hot group is cut like any hot window. They pay for a full sort
where DuckDB selects: `bench features` had `median` at 3.5 times DuckDB's time on 2 million rows.

## Totals over all rows

`d / sum(d) OVER ()` held and moved every row, and took 6.5 times DuckDB's time on 10 million. Over
a single table it is now a join with a second read of that table, at 0.8 to 0.9 times. Over a join
or a grouping it stays a window, since the second read would repeat that work.

## Where the random queries disagree

Of 4,000 queries with seed 311, nine failed only here. Three were the refusal of a correlated `LIMIT`.
The other six overflow on a real row that DuckDB happens to skip, as it does under a `WHERE` that is
never true. None had a guard before the overflow.

Query 5,742 of seed 9157 gave other values. DuckDB folds `(CASE WHEN NULL THEN 0.5 END) % 2.5` to a null
without a type, so a sum over it is a `HUGEINT`, and a set operation with a `DECIMAL(9, 2)` keeps two
digits, where we kept one. We first left that as a note. Its rule turned out to be short, so we now
follow it: decimal arithmetic on a constant null has no type.

## Intervals

DuckDB holds months, days and microseconds apart, and the engine holds one length. So
`hour(INTERVAL 36 HOUR)` was 12, where DuckDB gives 36, and `day(avg(a - b))` was off by one.

| Option | Outcome |
|---|---|
| Three fields in 128 bits | Not built. One day equals 24 hours, so every join, grouping and sort would need keys that differ from the values |
| A type that says how the length divides (kept) | A difference of timestamps, a number of days and a number of hours each have one. No operator changed |

A sum of unlike intervals has no such type. Its parts are refused, with the way out, where they used
to be wrong. DuckDB is no guide for such values anyway: it has `-1 day 05:00:00` below `-20:00:00`.

## Lists without a type

Of the analysts' queries, many made a list only to take one item, count it or join it. `Lists` binds
the maker and its user as one call, so `array_to_string(list(x), ',')` is `string_agg`, and spills as it does.

`unnest` and series join each row with a table of numbers. The first version ran the subquery for all
distinct texts and tested every pair: a million rows did not finish in 25 s. With the projection lifted
above the join, and the limit's check kept out of the inequality that the join searches by, they take 3.2 s.

`ASOF JOIN` is a running maximum over both sides and then a plain join, so it needs no operator.

## Wrong guesses

- A subquery's result stayed marked as one after its `SELECT` had ended, so an outer query could join
  it in a second time. The random queries found it.
- `sum / count` in doubles rounds twice, and one average in TPC-H's query 1 differed from DuckDB's.
  The average of exact values is now one correctly rounded division.
- We took a constant in `GROUP BY` to be a key that needs no column. Under `ROLLUP` it is null in the
  totals. No generated query had that shape; it was found among odd queries that were written one by one.
- Binding a `WITH` query at its first use overflowed the stack on a chain of 5,000. They are now bound
  in order.
- The random queries had no `string_agg` over a window, and it ignored the window's order. Of about 400
  queries written as analysts write them, others showed that `DISTINCT` was dropped from `corr` over a window,
  that `ts - '2024-01-01'` subtracted 2,022 seconds, and that a quantile of decimals kept six digits of its fraction.
