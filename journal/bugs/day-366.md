# strptime took day 366 of a common year

- **Harm:** wrong answer
- **Found by:** the author of the fix
- **Test:** `ExpectedRowsTest.textIsReadByItsOwnDialect`

## How it showed

It gave 1 January of the next year.

## Cause

Only Trino's and Spark's readings checked `%j` against the year.

## Fix

Every reading does.
