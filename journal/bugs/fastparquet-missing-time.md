# fastparquet's missing time was read as a day in 1677

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the fixes to SQL and files
- **Test:** `PandasTimesTest.fastparquetsMissingTimeIsNotReadAsAValue`

## How it showed

A file that was written with `has_nulls=False` gave 1677-09-21 for NaT, or a year before 290000 BC in microseconds.

## Cause

fastparquet then stores NaT as the least long, in a column with no nulls.

## Fix

That value fails the job, with the cause and the setting that avoids it, if fastparquet wrote it in a column of times. It is not read as null: the file says that the column has none.
