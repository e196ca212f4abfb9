# A cast key between two subqueries pairs all rows

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to joins
- **Test:** `JoinKeysTest.aCastKeyBetweenTwoSubqueriesDoesNotPairAllRows`

## How it showed

A join of 500,000 by 100,000 rows was still running after 15 s. 0.2.0 took 0.7 s.

## Cause

By the tester's reading: the second subquery's guard tests the key again in its lenient form, which is no key of a join (`OuterRows.values`).

## Fix

Once a key that may fail has been tested, later copies start from the joined rows, and the rows may be stored again.
This holds for a key with a column of an outer query too. Testing the key again under `TRY_CAST` was rejected: the
second subquery would then drop a row with a bad key in silence, if it were joined first.
