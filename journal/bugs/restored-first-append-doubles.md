# A restored first append added its rows to a rebuilt table

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to mounts and commits
- **Test:** `RestoredCatalogJobsTest.aTableThatWasRebuiltWithTheJobsRowsDoesNotGetThemAgain`

## How it showed
An append created its table after a backup. The table was dropped and made again with the same rows. After the restore it had them twice.

## Cause
Only a job that had waited for others, and pinned a table, looked for its earlier tries in the table's folder.

## Fix
A job that may be restored, and pinned no table, looks for them too, also before it fails or is cancelled. It then ends as `OUTCOME_UNKNOWN`.
So does one whose creation had lost a race just before the backup, since that leaves the same files.
