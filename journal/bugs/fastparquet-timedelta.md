# fastparquet's timedeltas were read as times of day

- **Harm:** wrong answer
- **Found by:** the author of the fix
- **Test:** `PandasTimesTest.fastparquetsTimeIsALengthOfTime`

## How it showed

Lengths of 30 hours and of minus one were a TIME of `30:00:00` and `-01:00:00`.

## Cause

fastparquet marks a timedelta as `TIME_MICROS`.

## Fix

Such a column of that writer is an INTERVAL. Version 2025.12.0 stores timedeltas in seconds or milliseconds unscaled, and cannot read them back rightly itself. They are taken as microseconds here too.
