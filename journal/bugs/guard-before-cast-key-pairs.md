# A subquery's guard pairs all rows when a cast filter comes before a cast key

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to joins
- **Test:** `JoinKeysTest.aCastAndASubqueryBeforeTheKeyDoNotPairAllRows`
- **Open:** not tried

## How it showed

A join of 1,000,000 rows with 100,000 had a filter with a cast, a correlated subquery with a cast, and then a key
with a cast. It was still running after 20 s. 0.2.0 answers in 1 s, so this is a regression. With the key written
first it takes 2.5 s. Plans also pair all rows with an `unnest`, and with the key between two subqueries; the test
covers neither.

## Cause

The guard from `OuterRows.values` is the distinct rows of the filter over a cross join, since the key waits for the
conditions before it. `UnreadSides.isOnlyTested` refuses a filter that may reject a value, though it reads one side.

## Fix

None yet. The cause is the tester's reading of the code.
