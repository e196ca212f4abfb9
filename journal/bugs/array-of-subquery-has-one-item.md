# ARRAY of a subquery was a list of one item

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `ExpectedRowsTest.clausesAreHonouredOrRefused`

## How it showed

`len(ARRAY(SELECT hub FROM t WHERE t.id = r.id))` was 1 for every row, and its `[1]` was null.

## Cause

It was taken for Spark's `array(x)` of one scalar subquery, which counts from 0.

## Fix

`Lists` refuses it by name. Daybreak has no list of a query's rows, and with doubled parentheses the two engines read the same text differently.
