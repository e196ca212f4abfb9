# Ties of arg_max and mode ignored a subquery's order

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.clausesAreHonouredOrRefused`

## How it showed

`arg_max(id, k)` over `ORDER BY id` gave the greatest tied `id`, not the first.

## Cause

They were not among the aggregates that see an order.

## Fix

They are, with their other names. That costs a sort wherever their rows have an order, in a window too.
