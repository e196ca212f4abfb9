# A frame with a lone FOLLOWING was dropped

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.clausesAreHonouredOrRefused`

## How it showed

`ROWS 1 FOLLOWING` gave the default frame.

## Cause

Calcite stores that bound as the upper one, and only the lower was looked at.

## Fix

It is refused, since it starts after it ends.
