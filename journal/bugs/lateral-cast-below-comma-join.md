# A lateral cast fails on a row that a comma join drops

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to joins
- **Test:** `GuardLimitsTest.aCommaJoinsKeyGuardsALaterLateral`

## How it showed

The job failed as `BAD_CAST`, where 0.2.0 and DuckDB answer.

## Cause

By the tester's reading: the fix of `unnest-hides-join-key` moves a lateral item below a join that has no condition, and a comma join's `WHERE` is not bound by then (`NearestSide.canEnter`).

## Fix

`Laterals` joins each lateral item again once the `WHERE` is bound, to rows that have met its conditions in their
lenient form. An unnest that may fail comes after the tables that keys tie to its own, and before the others, for which
a part may be the key. This also mends a lateral aggregate and a `LEFT JOIN LATERAL`, which failed in 0.2.0 too.
A key that may fail goes first only if all that is written before it does. A subquery in the `WHERE` guards no item.

Leaving only the cast above the joins was tried first. It hid a later key from the planner, and did nothing for aggregates.
Joining by the union of good and bad keys was tried too: a job that must fail would pair its bad rows with all others first.
