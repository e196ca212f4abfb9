# A row with a bad key is paired with every row, if a subquery that reads both tables guards the key

- **Harm:** never ends
- **Found by:** the author of the fix of `guard-before-cast-key-pairs`, with random queries
- **Test:** `JoinKeysTest.aRowWithABadKeyMeetsOnlyThePartnersThatItsSubqueryGives`, expected to fail
- **Open**

## How it showed

In the plan of `a, b WHERE EXISTS (FROM c WHERE c.x = a.id AND c.y = b.id) AND a.id = b.body::INT`. It was the second shape of `lateral-cast-hides-late-key`.

## Cause

The key may fail only on a pair that passes the subquery. `RejectedKeys` makes all pairs of each bad row to learn that. Good rows are joined by the key.

## Fix

None. Faults do not help, since the cast is not in the subquery. The bad rows would have to be joined to `a` through `c`, and `JoinOrder` never uses a subquery's table
to link two others: without the key, the same query pairs all rows. That was not built.
