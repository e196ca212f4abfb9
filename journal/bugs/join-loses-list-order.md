# A join loses the order of a list's items

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the fixes to SQL and files
- **Test:** `ExpectedRowsTest.aListKeepsItsOrderPastAJoin`
- **Open:** not tried; every aggregate over an ordered subquery and a join would then sort

## How it showed

`string_agg` over `unnest(['d', 'c'])` that is joined to a table gives `cd`.

## Cause

`FromBinder` passes an order on only through cross and lateral joins.

## Fix

None yet.
