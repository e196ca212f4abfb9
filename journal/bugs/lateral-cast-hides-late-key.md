# A cast key that follows a subquery can still pair all rows

- **Harm:** never ends
- **Found by:** the author of the fix, with random queries
- **Test:** `JoinKeysTest.aLateralCastHidesNoKeyThatFollowsASubquery`

## How it showed

Of random queries with casts, under 1% had a plan with a large join that has no key, though the query has one. Nearly
all had a key with a cast after a subquery, and also a lateral item with a cast or a subquery that reads both tables.
Most have such a plan in 0.2.0 too. Only the plans were looked at, and the test has the first shape.

## Cause

Such a key waits above the subquery, and `JoinOrder` cannot reach the tables through a projection that may fail.
Where the subquery reads both tables, each row with a bad key is paired with all others, to learn if it passes.

## Fix

Joining by the union of good and bad keys below the item was tried: a job that must fail would first pair its
bad rows with all others.

`JoinOrder` now reaches through such a projection where a join would otherwise try over 100 million pairs. It computes the failing columns last.
Faults alone did not mend this, as had been guessed: a lateral item's top projection stays a plain cast above its join. [The second shape](bad-key-meets-all-rows.md) is open.
