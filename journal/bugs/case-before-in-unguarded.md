# A `CASE` on the left of `IN` does not guard its subquery

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the later fixes to SQL and files
- **Test:** `GuardsTest.aCaseBeforeAnInGuardsItsSubquery`

## How it showed

A cast in a correlated subquery failed the job on a row that the `CASE` around it excludes. 0.2.0 does the same.

## Cause

The search of an `IN` is a subquery that reads the value on its left. A subquery's result that another subquery reads was joined in for all rows. So was one in the test
for a null value, since the whole `IN` counted as having no branches. A `CASE` around the whole `IN` had the same gap.

## Fix

`Relation.withInputsGuarded` gives such a result the guards of the subquery that reads it, and of the branches in which it stands there. `Branches` follows those of the value.
The first form added to a map while it computed an entry of it, which random queries found. In the second, each search of an `IN` with several columns
computed the value anew, until the query was refused as too large.

The cost: with a `coalesce` of subqueries that cast on the left of `NOT IN`, the plan grows with about the cube of their number. The answers are right. An independent tester (a model)
measured 0.7, 1.3 and 4.2 s for 3, 5 and 8 of them, where 0.2.0 takes 0.3 s, and 11.6 s of planning for 20. With `TRY_CAST`, 8 take 0.3 s.
