# LISTAGG WITHIN GROUP had commas

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.edgeValuesAreRight`

## How it showed

Trino and Spark have no default separator.

## Cause

It had DuckDB's default.

## Fix

A written `WITHIN GROUP`, which DuckDB does not take, has none.
