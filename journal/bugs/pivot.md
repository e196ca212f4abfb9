# PIVOT dropped its aggregate's FILTER

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.clausesAreHonouredOrRefused`

## How it showed

`PIVOT (sum(x) FILTER (WHERE x > 15) FOR …)` summed all rows.

## Cause

The pivot's own filter overwrote it.

## Fix

The two are joined with `AND`.
