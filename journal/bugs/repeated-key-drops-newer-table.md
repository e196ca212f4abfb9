# A repeated DROP dropped a newer table

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the promises
- **Test:** `AcceptedClausesTest.aStatementThatCouldChangeTheCatalogNeedsALoggedJob`

## How it showed
`DROP TABLE IF EXISTS` found nothing. A second copy under the same key dropped the table that had been made since.

## Cause
Only writes of rows made a script a logged job. Any other statement with nothing to do was answered at once, and its key was not kept.

## Fix
A script is logged if any statement has a target in the catalog.
