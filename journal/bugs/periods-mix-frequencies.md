# pandas' periods of different frequencies are mixed as plain counts

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying other tools' files
- **Test:** `PandasTimesTest.periodsOfTwoFrequenciesAreNotMixed`

## How it showed

One Parquet file had December 2026 as a month, and another 1 January 2026 as a day. `min` gave 683, which is the month, and `max` 20454.
The files were written by pyarrow with the extension type `pandas.period`, and not by pandas itself.

## Cause

A period is stored as a count since 1970. Its frequency is only in the field's metadata in Arrow's schema, which is not read.

## Fix

`CountUnit` names a period's frequency as it names a duration's unit, so files that differ in it are refused.
