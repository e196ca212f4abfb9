# The items of a list lost their order

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.clausesAreHonouredOrRefused`

## How it showed

`string_agg`, `row_number() OVER ()` and `LIMIT` over `unnest` or a series met the items sorted by value.

## Cause

The position was dropped.

## Fix

The position is the table's order. Beside a row, in a select list or a lateral or cross join, the items are ordered by the values that the list reads, and then by position. Rows have no identity, so the items of two equal lists in one group interleave. `any_value` and windows without an order now sort such rows.
