# A cast became the key of a large join ahead of the subquery that guarded it

- **Harm:** misleads
- **Found by:** an independent tester (a model), of the fixes to joins
- **Test:** `JoinsAfterSubqueriesTest.aKeyComesAfterAGuardThatMayFail`

## How it showed
With 30,000 rows a side the job failed with "Cannot cast 'none'", on rows that an earlier subquery drops. With 2,000 it passed. It came with the fix of `join-key-after-subquery`, and was never released.

## Cause
`JoinOrder` held a guard that may itself fail until the last join, and ordered two joins that may fail by their bytes.

## Fix
Where a large join takes a key that may fail, the earlier subqueries and conditions on each side come first. Those conditions then see all rows of their side, also ones that the join would drop.
