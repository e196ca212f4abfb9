# An uncorrelated subquery fails the job in a branch that no row reaches

- **Harm:** misleads
- **Found by:** an independent tester (a model), the clients and connectors
- **Test:** `GuardsTest.anUncorrelatedSubqueryIsComputedThoughNoRowReachesIt`

## How it showed

`CASE WHEN day > 9 THEN (SELECT sum(raw::INT) FROM t u) ELSE 0 END` failed on a bad `raw`, though no day was over 9. So do 0.2.0 and DuckDB.

## Cause

`Subqueries.mayFail` guards only subqueries that read the outer row. Any other is computed once, before the outer rows are known.

## Fix

The manual was wrong: it promised no error from any part that no row reaches. It now states the rule, which is DuckDB's too.

A fix was built and taken back. It semi-joined each table and each total of the subquery with one row that exists only if some outer row reaches the branch. Both failures
went, and a reached bad value still failed. But that row is made from a copy of the outer rows, which no later condition narrows, and every lookup such as
`(SELECT rate FROM settings)` in a branch needs it. With tables of 100,000 rows:

| Query | Without | With |
|---|---|---|
| The branch in a `WITH` query, of which one `id` is asked for | Reads that row | Reads the whole table |
| A join whose key is in each branch of an `OR`, beside the subquery | 100,000 rows | About 2 billion pairs |
| The branch over a comma join, whose key is in the query around it | 100,000 rows | About 3 billion pairs |

These are the plans' estimates. A safe fix needs an error that travels as a value until a row uses it, which the engine lacks.
