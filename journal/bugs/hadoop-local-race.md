# Hadoop's rename replaced a version that a job had committed

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `IcebergFolderTest.aRenameThatComesAfterTheCommitLosesNoRows`

## How it showed

In a local folder, Hadoop's catalog saw that a number was free, a job took it, and the rename then replaced the job's
version.

## Cause

A link is exclusive, but Hadoop's rename is not.

## Fix

Before a job's version is hinted or built on, each temporary `UUID.metadata.json` that follows the same base is deleted,
and the table is read again. The rename then fails, and Iceberg commits again on the job's version. If the rename came
first, the job finds no snapshot of its own, and commits again. Other temporary files are left alone. In a bucket a
rename is a copy, which [needs a wait as well](hadoop-bucket-race.md).

On Spark 4.1, three inserts whose rename was held for a whole job each renamed twice, and kept both writers' rows. Then
31 inserts, with each rename held for 0.4 s, raced 24 appends. They took 43 renames, and all 61 rows were there once.
