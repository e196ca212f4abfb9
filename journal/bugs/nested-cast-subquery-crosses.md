# The guard of a subquery inside another paired all rows

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to SQL and files
- **Test:** `JoinKeysTest.aGuardInsideASubqueryDoesNotPairAllRows`

## How it showed

`EXISTS (FROM b WHERE b.id = a.id AND (SELECT max(CAST(c.code AS INT)) FROM c WHERE c.id = b.id) > 5)` had not ended after 30 s on 200,000 rows each. 0.2.0 took 0.9 s.

## Cause

The inner guard copied b's rows with their condition on a. That made c's rows depend on a, so each was paired with every value of `a.id`.

## Fix

A guard is marked. When the outer subquery is joined, a guard that reads the outer row passes what any outer row asks for, and so no longer depends on it.
A bad value that no outer row asks for still fails nothing. The outer values are computed once more for each such guard.
