# A check in a union or a subquery never failed, and its script went on to wipe a table

- **Harm:** lost data
- **Found by:** an independent tester (a model), of Spark's dialect in 0.4.0
- **Test:** `SparkScriptsTest` and `SparkChangesTest`, the lines with `assert_true`

## How it showed

`SELECT assert_true(…) UNION ALL SELECT assert_true(…)` gave nulls, so the script overwrote its table from an empty feed.
So did a check in a scalar subquery, a view, a `WITH` query, `SET VAR` or a column of an `INSERT`.

## Cause

A check has the type void. The binder took any column of that type for the keyword NULL, and the planner then pruned the column.

## Fix

Only a literal is the keyword (`Literals.isKeywordNull`). Casts of void go through `Exprs.typedNull`, which still computes the value.
The recorder of Spark's answers runs only a script's last query, so it cannot record a bare check in the middle of one.
