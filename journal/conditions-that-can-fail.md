# Conditions that can fail

**The problem.** `t JOIN kinds USING (kind) WHERE body::INTEGER = 1` failed on a row of another kind,
because the condition was moved to the scan of `t`. The same happened below `IN (SELECT …)`, `HAVING`
and `QUALIFY`, and when `JoinOrder` changed the order of joins.

| Option | Why it was or was not taken |
|---|---|
| Leave such a condition above the join | Right, but every row of the table is then moved for the join |
| Move it down as `TRY` | A bad value in a row that does join would be dropped without a word |
| Move down a form that keeps the rows on which it fails, and test the rows that have joined again | **Taken.** The scan drops what it dropped before. The price is that the column goes through the join |

`Failures` decides from types alone, so comparisons, `LIKE`, parts of dates and arithmetic are moved as
before. Overflows are left out on purpose: without a column's range, nearly every sum could have one.

A cast that is a join's key is computed for its whole side. Such joins come last, and against a table of
up to 100 rows that has another key, the cast is tested on the matching pairs. For larger tables that
could turn a hash join into a quadratic one, so there the job may still fail, and `TRY_CAST` is the fix.
