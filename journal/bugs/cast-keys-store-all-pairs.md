# Two cast keys made a join store all pairs of a key with few values

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to SQL and files
- **Test:** `JoinKeysTest.aKeyThatMayFailComesBeforeAJoinOfManyPairs`

## How it showed

`a JOIN b ON b.kind = a.kind AND b.k = CAST(a.x AS BIGINT) JOIN c ON c.kind = a.kind AND c.k = CAST(a.y AS BIGINT)` on 60,000 rows took 1 GB of disk, and failed as `DISK_FULL` with 100 MB.

## Cause

A join whose key may fail waited for all others, so b and c were first joined by `kind` alone. The check of a rejected key then stored those pairs.

## Fix

Such a join no longer waits for one that could try over 100 million pairs. Below that number the pairs are still stored.
