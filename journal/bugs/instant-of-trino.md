# Trino's instants were times on a clock

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.textIsReadByItsOwnDialect`

## How it showed

`from_unixtime(x) AT TIME ZONE …` moved the wrong way, as did `parse_datetime`.

## Cause

Both gave a `TIMESTAMP`.

## Fix

They give a `TIMESTAMPTZ`, which changes the type of such an output column.
