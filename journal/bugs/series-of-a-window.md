# A window in a series was never computed

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.clausesAreHonouredOrRefused`

## How it showed

`unnest(generate_series(day, lead(day) OVER …))` gave 50,000 values for each row, or an internal error.

## Cause

A table function's arguments had a binder whose windows and aggregates were never added to the plan.

## Fix

They are refused there. A finished tree that uses a symbol which no operator gives is refused too.
