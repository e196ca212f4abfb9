# Five nested `NOT IN` subqueries with casts are refused

- **Harm:** never ends
- **Found by:** the author of the fix
- **Test:** `JoinKeysTest.fiveNestedNotInsWithCastsAreNotRefused`
- **Open:** the fix of `nested-casts-multiply-plan` raised the depth from two to four

## How it showed

Five correlated levels, each with a cast, passed the limit on a plan's size. 0.2.0 answers seven.

## Cause

A `NOT IN` reads its subquery twice, for a match and for nulls. The guard of the second tests the first again, so the
plan grows fourfold at each level.

## Fix

None yet. Joining the totals before the search for a match should leave the guard nothing to test again.
