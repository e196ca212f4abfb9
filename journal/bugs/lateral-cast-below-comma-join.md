# A lateral cast fails on a row that a comma join drops

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to joins
- **Test:** `GuardLimitsTest.aCommaJoinsKeyGuardsALaterLateral`
- **Open:** not tried

## How it showed

The job failed as `BAD_CAST`, where 0.2.0 and DuckDB answer.

## Cause

By the tester's reading: the fix of `unnest-hides-join-key` moves a lateral item below a join that has no condition, and a comma join's `WHERE` is not bound by then (`NearestSide.canEnter`).

## Fix

None yet.
