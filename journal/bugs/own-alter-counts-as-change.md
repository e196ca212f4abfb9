# A script's own ALTER counted as a change of its input

- **Harm:** unjust failure
- **Found by:** an independent tester (a model)
- **Test:** `test_compare.py`, its last two tests

## How it showed

An Airflow retry did not follow a script that had read a table and then added a column to it. So it was after a `CREATE OR REPLACE` with no query.

## Cause

A table's digest covers its columns, and only jobs were known as the script's own writers. A change of the catalog is no job.

## Fix

A statement's record now has the snapshot that it read. A table whose digest differs is unchanged if its newest receipt is the script's, and that snapshot is still the last of any other writer.
That alone [missed others' changes of columns](own-alter-hides-others-alter.md).
A record that lacks the snapshot counts as changed. It costs a URL, a UUID and a number in the log for each table that a statement reads.
