# A cast key between two subqueries pairs all rows

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to joins
- **Test:** `JoinKeysTest.aCastKeyBetweenTwoSubqueriesDoesNotPairAllRows`
- **Open:** not tried

## How it showed

A join of 500,000 by 100,000 rows was still running after 15 s. 0.2.0 took 0.7 s.

## Cause

By the tester's reading: the second subquery's guard tests the key again in its lenient form, which is no key of a join (`OuterRows.values`).

## Fix

None yet.
