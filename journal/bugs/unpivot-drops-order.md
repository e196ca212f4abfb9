# `UNPIVOT` dropped its subquery's order

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `ExpectedRowsTest.clausesAreHonouredOrRefused`

## How it showed

Over a subquery with the newest day first, `LIMIT`, `DISTINCT ON` and `string_agg` took the oldest once `UNPIVOT` stood between.

## Cause

The rows were repeated without the keys of their order.

## Fix

The keys are carried along, and the place in the list of columns follows them. A source with no order is planned as before.
