# The last second before a zone changed had the new offset, before 1970

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.edgeValuesAreRight`

## How it showed

`1969-10-26 06:59:59.5+00` was an hour early in Chicago.

## Cause

The seconds were rounded towards zero.

## Fix

They are rounded down.
