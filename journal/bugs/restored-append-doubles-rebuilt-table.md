# After a restore, a job that had waited added its rows again to a rebuilt table

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `RestoredCatalogJobsTest.aTableThatWasRebuiltWithTheJobsRowsDoesNotGetThemAgain`

## How it showed
An append with `--after` succeeded after a backup. Its table was rebuilt with the same rows, by `REPLACE TABLE` and an expiry, or by a drop and a
new table. After the restore the job succeeded again.

## Cause
The job pinned the rebuilt table, whose history has no gap as far as parents and times show.

## Fix
The table's id and sequence number are [logged at the submission](restored-job-commits-twice.md), so both show, and the job ends as `OUTCOME_UNKNOWN`.
If there was no table yet, the sign is a manifest list that the job has left, whose parent is not in this table. If the table that was dropped has taken the
job's files with it too, nothing tells that from a first run, and the job writes again, as it does any output that has been removed.
