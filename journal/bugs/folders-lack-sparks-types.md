# Partition folders did not have Spark's types in its dialect

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of connectors
- **Test:** `FileMeaningsTest.foldersHaveSparksTypesInItsDialect` and `aFoldersTimeIsInTheZoneOfSparksSession`

## How it showed

`ts LIKE '2026-01-01%'` missed the folder `ts=2026-01-01T23:00:00-05:00`, which is text to Spark and was an instant here. `h=2026-01-01 10:00:00` was not in the session's zone.

## Cause

Only whole numbers followed Spark. Other values were guessed as those of a CSV file are.

## Fix

`SparkFolderTypes` has Spark's forms, which were found by giving Spark 43 sets of folders. Booleans, slashed dates and wide numbers differed too.
A table is pinned without a zone, so its schema lists the columns that the binder places in the session's. That is a new stored field, which is left out where it is empty.
Spark also reads `7d` and `5f` as doubles, because Java does. Those stay text.
