# A join of an integer to a double tried every pair

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `JoinKeysTest.largeSidesAreJoinedByTheirKey`, `anIntegerIsSoughtAmongRangesOfDoubles`

## How it showed

`a JOIN b ON a.id = b.wide`, with a million rows a side, did not end.

## Cause

The guard against rounding raises an error, and `JoinOrder` kept every such condition out of joins, so that it sees only rows that have joined. The value of a correlated subquery was kept out in the same way.

## Fix

A join that is expected to try over 100 million pairs, and over 100 for each row, takes such comparisons as keys or ranges. It comes after the joins that cannot fail. Its key is computed for every row of its side, so a value that would be rounded fails it even if another condition of that join would have dropped the row.

I first joined on the plain casts and tested the guard on the matches. That let a rounded value without a partner pass, which `RoundedNumbersTest` rightly forbids. Such a comparison in every branch of an `OR` is still no key.
