# An ASOF join lost its right side's dependence on the left

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.clausesAreHonouredOrRefused`

## How it showed

`t ASOF JOIN generate_series(0, k)` ignored the series' end, and a lateral subquery was an internal error.

## Cause

`AsOfJoin` never decorrelates.

## Fix

Such a join is refused.
