# A statement committed under columns that it was not bound to

- **Harm:** lost data
- **Found by:** two independent testers (models), of the parts "journal" and "promise-check"
- **Test:** `TableSafetyTest.anInsertRunsAgainAfterItsColumnWasRenamed`, `anInsertRunsAgainAfterAColumnWasAdded`, `anInsertRunsAgainAfterItsColumnsWereReordered`

## How it showed
An `INSERT` beside a rename stored its value in the renamed column, and an `UPDATE` zeroed the wrong one. Beside `ADD COLUMN` and a backfill, a row had a null that no order of the statements gives.

## Cause
The commit compared only ids and types.

## Fix
A statement logs the id of the schema that it was bound to, and runs again if that has changed. Comparing names was the first try, and missed a change of order or of a default. A job with `--output` is matched by name, so it compares names.
