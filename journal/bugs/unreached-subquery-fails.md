# An uncorrelated subquery fails the job in a branch that no row reaches

- **Harm:** misleads
- **Found by:** an independent tester (a model), the clients and connectors
- **Test:** `GuardsTest.anUncorrelatedSubqueryThatNoRowReachesDoesNotFail`
- **Open:** the manual says that `CASE` raises no error for a row that does not reach the failing part

## How it showed

`CASE WHEN day > 9 THEN (SELECT sum(raw::INT) FROM t u) ELSE 0 END` failed on a bad `raw`, though no day was over 9. So do 0.2.0 and DuckDB.

## Cause

`Subqueries.mayFail` guards only subqueries that read the outer row. Any other is computed once, before the outer rows are known.

## Fix

None yet. A caveat in the manual was taken out again, since it mended nothing. One design was worked out but not built: semi-join each source of the
subquery's rows with the outer rows that reach it. That reads the outer rows twice in ordinary queries, and would try all pairs where their join's key is itself
inside an `OR`, or where they depend on a row further out.
