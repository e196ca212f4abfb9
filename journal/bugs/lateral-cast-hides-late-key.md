# A cast key that follows a subquery can still pair all rows

- **Harm:** never ends
- **Found by:** the author of the fix, with random queries
- **Test:** `JoinKeysTest.aLateralCastHidesNoKeyThatFollowsASubquery`
- **Open:** the commoner shapes were mended with `guard-before-cast-key-pairs`

## How it showed

Of random queries with casts, under 1% had a plan with a large join that has no key, though the query has one. Nearly
all had a key with a cast after a subquery, and also a lateral item with a cast or a subquery that reads both tables.
Most have such a plan in 0.2.0 too. Only the plans were looked at, and the test has the first shape.

## Cause

Such a key waits above the subquery, and `JoinOrder` cannot reach the tables through a projection that may fail.
Where the subquery reads both tables, each row with a bad key is paired with all others, to learn if it passes.

## Fix

None yet. Joining by the union of good and bad keys below the item was tried: a job that must fail would first pair its
bad rows with all others.
