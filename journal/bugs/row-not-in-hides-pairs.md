# After a NOT IN of several columns, a join on a cast tries every pair

- **Harm:** never ends
- **Found by:** an independent tester (a model), of the fixes to joins
- **Test:** `JoinsAfterSubqueriesTest.aCastIsAKeyAfterARowNotIn`
- **Open:** not tried; a change of estimates can alter other plans

## How it showed
With 100,000 rows a side, the job had not ended after 40 s. The plan of 0.2.0 has no key either.

## Cause
Each search for nulls is an anti join, which `Estimator` expects to keep as little as a fifth of the rows. So the join seems too small to need its key.

## Fix
None yet. The searches for nulls should be expected to keep nearly all rows.
