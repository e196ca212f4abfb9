# Paths into JSON missed values in Trino's and Spark's functions

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.textIsReadByItsOwnDialect`

## How it showed

Trino's `$.stops.1` and `$.years[2025]` gave null, and so did Spark's null item.

## Cause

A step's kind was fixed beforehand, and all nulls were treated alike.

## Fix

For Trino a step matches a key or a position. For Spark only a key's null is null.
