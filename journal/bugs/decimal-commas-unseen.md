# `1.200` is read as 1.2 beside decimal commas that come late or have a unit

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to joins
- **Test:** `MisreadTextTest.decimalCommasAreSeenInLateRowsAndBeforeAUnit`
- **Open:** not tried

## How it showed

A CSV column of `1.200` and `800` summed to 120180, where 300000 was meant, if the column of `4,55` beside it was
empty in the first 100 rows or was written `4,55 €`. With `4,55` from the first row, the sum is refused.

## Cause

`TextSample.showsDecimalCommas` looks at 100 rows of a block, and `Spelling.WITH_DECIMAL_COMMA` allows no unit.
`TextValues.addPoint` then takes the point as decimal for good.

## Fix

None yet. The cause is the tester's reading of the code.
