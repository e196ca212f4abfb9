# A join on a cast tried every pair if a subquery was written before it

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `JoinKeysTest.largeSidesAreJoinedByTheirKey`, `aKeyAfterASubqueryStillRejectsABadValue`

## How it showed

`WHERE a.kind IN (SELECT …) AND a.id = b.code::BIGINT`, with a million rows a side, did not end.

## Cause

The equality stays above the subquery, which may guard it. A nest of joins began below that filter, and ended at a projection, so the join had only the lenient form, which is no key.

## Fix

Where that leaves a join without a key and with over 100 million pairs, the nest is ordered again from the filter, and through projections. A subquery then joins its own side first, and the cast is the key. A subquery that needs both sides cannot guard such a key. I did not key on `TRY_CAST`, which would drop bad rows in silence.
