# `CREATE TABLE AS` loses the length of a `VARCHAR(n)`

- **Harm:** a value is stored that Spark refuses
- **Found by:** an independent tester (a model), of the fixes to scripts
- **Test:** `AcceptedClausesTest.aCopyOfAColumnKeepsItsLength`, which is expected to fail

## How it showed
A copy of a table with a `VARCHAR(2)` took `'abc'`. Spark fails with `EXCEED_LIMIT_LENGTH`.

## Cause
The length is a property of the table, and no part of a type, so a query's columns do not have it.

## Fix
None yet. The binder would have to carry the length through aliases, subqueries and views.
