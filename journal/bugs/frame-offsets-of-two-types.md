# A `RANGE` frame read its first offset in the unit of its second

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), reading the binder and the kernels
- **Test:** `ExpectedRowsTest.clausesAreHonouredOrRefused`

## How it showed

`RANGE BETWEEN 1 PRECEDING AND 1.5 FOLLOWING` reached 0.1 back. Over dates, `2 PRECEDING AND INTERVAL 1 DAY PRECEDING` was always empty.

## Cause

Each offset widens the order's key until both are held alike. The end's could widen it again, after the start's had been converted.

## Fix

The start's offset is converted once more, to the key's final type.
