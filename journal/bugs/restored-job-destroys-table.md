# After a restore, a job overwrote its own committed file

- **Harm:** lost data
- **Found by:** an independent tester (a model), operating
- **Test:** `IcebergFolderTest.aFileThatAnEarlierRunLeftIsNeitherTakenNorReplaced`, `RestoredJobTest.aJobWhoseObjectIsThereHasSucceeded`

## How it showed

A restored job pinned a newer input and wrote over the data file that it had committed, so the table could not be read.
Another, whose object was there, stayed running.

## Cause

In a bucket, data files were written with no look and no condition. The log took no success before a decision to commit.

## Fix

A worker looks before it writes, and never replaces other bytes. That costs one GET for each data file. The commit then
finds the job's snapshot, its manifest or its files, and adds nothing. A failed job's sweep asks the table first too.
A job that finds its own object logs the decision, and then its success, so old logs replay as they did.
