# A cast in a subquery failed on rows that a CASE kept from it, under grouping sets

- **Harm:** never ends
- **Found by:** the author of the fix
- **Test:** `GuardLimitsTest.aBranchInAnAggregateGuardsUnderGroupingSets`

## How it showed

`sum(CASE WHEN used THEN (SELECT max(body::INT) …) END) … GROUP BY ROLLUP (n)` failed with `BAD_CAST`, and ran with a plain `GROUP BY`.

## Cause

`Aggregation.expand` joined the arguments' subqueries in before it repeated the rows, without their branches' conditions.

## Fix

It joins them as any other expression does, and carries the guarded columns.
