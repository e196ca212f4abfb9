# An interval with a null number of months was only half null

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.edgeValuesAreRight`

## How it showed

`day(to_months(NULL))` of a column was 0, and a `TIME` plus such an interval kept its value.

## Cause

Both read only the half without months.

## Fix

`Intervals.ifKnown` makes the result null if either half is.
