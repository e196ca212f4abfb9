# fastparquet's NaT in an INT96 was read as a time in 1677

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `PandasTimesTest.norIsItInAnInt96`

## How it showed

With `times="int96"` and `has_nulls=False`, it was counted, and was the minimum.

## Cause

The check for NaT covered only values of eight bytes.

## Fix

An INT96 is checked too, as a count of nanoseconds.
