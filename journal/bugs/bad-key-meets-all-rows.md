# A row with a bad key is paired with every row, if a subquery that reads both tables guards the key

- **Harm:** never ends
- **Found by:** the author of the fix of `guard-before-cast-key-pairs`, with random queries
- **Test:** `JoinKeysTest.tablesAreJoinedThroughASubqueryThatReadsBoth`, and `aRowWithABadKeyMeetsOnlyThePartnersThatItsSubqueryGives`, expected to fail
- **Open:** for a subquery that is no `EXISTS` or `IN` by equalities

## How it showed

In the plan of `a, b WHERE EXISTS (FROM c WHERE c.x = a.id AND c.y = b.id) AND a.id = b.body::INT`. It was the second shape of `lateral-cast-hides-late-key`.

## Cause

The key may fail only on a pair that passes the subquery. `RejectedKeys` makes all pairs of each bad row to learn that. Good rows are joined by the key.

## Fix

Two large tables with no safe key are now joined through the distinct keys of an `EXISTS` or `IN` that has an equality with each (`SubqueryLinks`). That also mends the query without the cast, which paired all rows.

A count or a `NOT EXISTS` can pass a pair for which the subquery has no row, so its keys do not list the pairs. Nor do those of a range. Nothing was built for these.
