# UNPIVOT took a column once that was named twice

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.clausesAreHonouredOrRefused`

## How it showed

`IN (x AS gross, x AS net)` gave only `net`.

## Cause

The columns were keys of a map.

## Fix

They are a list.
