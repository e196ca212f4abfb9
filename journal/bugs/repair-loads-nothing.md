# A repair left out the files in a table's folder

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the manual
- **Test:** `AcceptedClausesTest.aRepairLeavesOutNoFilesInSilence`

## How it showed
A day's files were written into the table's folder. `MSCK REPAIR TABLE` succeeded, and the day was missing.

## Cause
The statement was taken to change no answer.

## Fix
It fails if the table's folder has a partition folder. Refusing it always would fail the many scripts that repair after a plain `INSERT`. Taking the files in is a feature that Daybreak lacks.
