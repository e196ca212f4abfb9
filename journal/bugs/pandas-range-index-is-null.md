# A key that pandas kept as a range was null

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the clients and connectors
- **Test:** `DataFramesTest.aRangeGivesTheKeysThatOtherFilesStore`, `itCountsTheRowsThatAreSkipped`, `aRangeOfOtherRowsIsRefusedWhereItIsUsed`

## How it showed

Of two days' files from `df.set_index("hub").to_parquet(…)`, the one with hubs 1, 2 and 3 had only null hubs. The one with 1, 2 and 7 was right.

## Cause

pandas 3 makes a `RangeIndex` of evenly spaced integers, and stores only its start, stop and step, in the footer. A column that a file lacks is null.

## Fix

If the table has a column of that name, the scan computes it from each row's position, as pandas does. Such a file is never skipped by that column.
A range of another length than the file is refused where it is used, as is one in a footer that is too large to hold.

The range adds no column, since that would change `SELECT *` for tables whose files all have one. Iceberg tables go by their own schema.
