# `ORDER BY` of its key made `DISTINCT ON` pick other rows

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `ExpectedRowsTest.clausesAreHonouredOrRefused`

## How it showed

`SELECT DISTINCT ON (cust) … FROM (… ORDER BY day DESC)` gave each newest row. With `ORDER BY cust` added it gave the oldest. DuckDB gives the newest for both.

## Cause

The query's own order replaced the subquery's, although it says nothing within a key.

## Fix

The subquery's order follows the query's own.
