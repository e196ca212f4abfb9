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
