# Four conditions with a `CASE` of subqueries before `NOT IN` were refused

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the later fixes to SQL
- **Test:** `JoinKeysTest.branchesWithCastsInSubqueriesBeforeInsAreNotRefused`

## How it showed

Four conditions such as `CASE WHEN (…) > 0 THEN (…) ELSE (…) END NOT IN (SELECT …)`, with a cast in each correlated subquery, were refused for more than 1,000,000 parts,
on tables of 30 rows. So were six with `IN`. Within one condition, a `coalesce` of 3, 5 and 8 such subqueries took 0.7, 1.3 and 4.2 s. 0.2.0 answers them all, the last three in 0.3 s.

## Cause

The fix of [another bug](case-before-in-unguarded.md) joined each guarded branch with its own copy of the outer rows, for each search of the `IN`.
Those rows hold the earlier conditions with their copies, so the plan multiplied.

## Fix

That fix was taken back, and its bug is open again.
