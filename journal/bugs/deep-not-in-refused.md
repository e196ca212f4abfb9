# Five nested `NOT IN` subqueries with casts are refused

- **Harm:** never ends
- **Found by:** the author of the fix
- **Test:** `JoinKeysTest.sixNestedNotInsWithCastsAreNotRefused`

## How it showed

Five correlated levels, each with a cast, passed the limit on a plan's size. 0.2.0 answers seven.

## Cause

A `NOT IN` reads its subquery twice, for a match and for nulls. The guard of the second tests the first again, so the
plan grows fourfold at each level.

## Fix

Totals that need a guard are joined before the search for a match, so the plan only doubles. They are then computed for the rows that have a match too.
Seven levels answer on a pool of two workers, in about twice 0.2.0's time, measured once on a loaded machine. With the tests' tiny thresholds, seven pass the limit of 2,000 stages.
