# A condition with a cast did not guard the next one

- **Harm:** never ends
- **Found by:** the author of the fix, with random queries
- **Test:** `GuardLimitsTest.aConditionThatMayFailGuardsTheNext`

## How it showed

`CAST(nullif(kind, '') AS INT) >= 0 AND CAST(code AS INT) = a.id` failed as `BAD_CAST` on a row for which the first
condition is null. So did `CAST(code AS INT) IN (SELECT …)` after it, or after a `NOT EXISTS` or a join with a cast.

## Cause

The lenient form of a condition passed every null, since it could not tell one from a rejected value. And of two joins
that may fail, `JoinOrder` made the smaller first, whichever was written first.

## Fix

`Failures.lenient` passes a null only where a value was rejected. That costs a second `TRY_CAST` for rows that are null.
A subquery's join that may fail waits for the joins and conditions that are written before it.
