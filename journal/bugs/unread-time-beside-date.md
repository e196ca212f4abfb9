# A time in an unknown form was dropped beside a date

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), reading the binder and the kernels
- **Test:** `ExpectedRowsTest.textIsReadByItsOwnDialect`

## How it showed

`DATE '2026-01-31' >= '2026-01-31 11:30 PM'` was true.

## Cause

Text is a timestamp beside a date only if it reads as one. Any other was cast to `DATE`, which skips what follows the day.

## Fix

Text with any time but midnight is cast to a timestamp, and so refused if it is none.
