# A subquery's guard paired all rows of two tables

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to SQL and files
- **Test:** `JoinKeysTest.aSubqueryBeforeTheKeyDoesNotPairAllRows`

## How it showed

`FROM a, b WHERE (SELECT max(CAST(c.code AS INT)) FROM c WHERE c.id = b.id + 0) > 5 AND a.id = CAST(b.code AS BIGINT)` tried all pairs of 200,000 rows a side.
So did such a subquery after `LATERAL`, with a plain key (`lateral-cast-crosses-tables`). 0.2.0 took under a second for each.

## Cause

A subquery with a cast sees only the rows that some outer row asks for. Those outer values were taken from the cross join of both tables, since the key comes later.

## Fix

Below a DISTINCT, `UnreadSides` cuts a side that gives no column down to one row, or none. While a key waits, the outer rows are not stored for the next subquery,
which tests the earlier ones again.

Narrowing the outer values by the key itself was not tried: a row with a bad key would be dropped, where it must fail the job.
