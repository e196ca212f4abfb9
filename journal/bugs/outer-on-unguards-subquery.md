# Nothing in the `ON` of an outer join guarded its subquery

- **Harm:** never ends
- **Found by:** the author of the fix of `case-before-in-unguarded`, with random queries
- **Test:** `GuardsTest.theOnOfAnOuterJoinGuardsItsSubquery`

## How it showed

`LEFT JOIN t ON … AND CASE WHEN d.used THEN (subquery) END > 3` failed on a bad cast in the subquery, for a row that is not used. So did semi and anti joins.

## Cause

`FromBinder` joined each subquery of such an `ON` to all rows of the side that it reads.

## Fix

`Relation.withOwnSubqueries` guards it by the earlier conditions and branches that read only that side. Those that read the other side cannot be known before the join, and do not guard it.
All of 1,200 random joins gave DuckDB's answer; 762 of them failed before.
