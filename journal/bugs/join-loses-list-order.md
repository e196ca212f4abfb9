# A join lost the order of a list's items

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the fixes to SQL and files
- **Test:** `ExpectedRowsTest.clausesAreHonouredOrRefused`

## How it showed

`string_agg` over `unnest(['d', 'c'])` that was joined to a table gave `cd`.

## Cause

`FromBinder` passed an order on only through cross and lateral joins.

## Fix

Every join passes its sides' orders on, the preserved side's first. What can see an order, such as `string_agg`, `arg_max` or `LIMIT`,
now sorts after a join with a series, a list or an ordered subquery. Other queries prune the order's columns, and cost no more.
