# strptime read +530 as 53 hours

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.textIsReadByItsOwnDialect`

## How it showed

`%z` took it with no error.

## Cause

Neither the digits nor the range were checked.

## Fix

Hours go to 23, and minutes have two digits and go to 59, as in casts.
