# The default of lag or lead was rounded if it was text

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.clausesAreHonouredOrRefused`

## How it showed

`lag(x, 1, '1.5')` gave 2, and a time of day was cut from a date's default.

## Cause

The check for rounding saw a `VARCHAR`.

## Fix

The text first takes the type that it has beside the value.
