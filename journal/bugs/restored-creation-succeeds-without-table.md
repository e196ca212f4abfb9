# A restored job succeeded on the catalog's old reply, with no table

- **Harm:** lost data
- **Found by:** an independent tester (a model), trying the fixes to mounts and commits
- **Test:** `RestoredCatalogJobsTest.aNewTableThatHasBeenDroppedIsMadeAgain`

## How it showed
A job created a table after a backup, and the table was dropped. After the restore the job succeeded, and made none. The fix of `dropped-new-table-returns` had caused this.

## Cause
The creation had the same `Idempotency-Key` as before the restore.

## Fix
A job that may be restored uses a new key for each try. So it makes a table again that is dropped after a lost reply, as it writes any other output again that has been removed.
