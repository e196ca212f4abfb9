# An unfinished table's files were read as plain Parquet

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `IcebergFolderTest.theFilesOfATableThatWasNeverCommittedAreNotReadAsPlainOnes`

## How it showed

After a writer was killed, a job on its folder counted some of the rows.

## Cause

Before its first commit a table has no metadata, and only other engines' file names were known.

## Fix

Files named `data/JOB/NNNNN-NNNNN….parquet`, for the id of a job or of `reference`, are refused.
