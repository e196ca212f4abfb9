# Arrow's durations lose their unit

- **Harm:** wrong answer
- **Found by:** the author of the fix
- **Test:** `PandasTimesTest.oneSecondIsTheSameInEachOfArrowsUnits`
- **Open:** not tried; it needs a reader of Arrow's schemas

## How it showed

One second is 1 in one file of a table, and 1000 in another.

## Cause

Arrow stores a duration as a plain INT64. Its unit is only in the footer's `ARROW:schema`, which is not read.

## Fix

None yet.
