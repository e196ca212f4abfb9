# A late note gave `OUTCOME_UNKNOWN` where a folder may have one table

- **Harm:** a false statement
- **Found by:** the author of an earlier fix
- **Test:** `CatalogFaultsTest.andThereALateNoteNamesATableThatIsKnownToBeWithdrawn`

## How it showed
The write of a try's note failed, and landed during the next try. That had dropped the first try's table to free the folder.

## Cause
A table was dropped because its note was absent. A noted table that is gone looks as if it had been published.

## Fix
It is renamed aside, that is recorded under the table's name, and only then is it dropped. A job whose noted table was withdrawn goes on to a next, numbered note, unless the name is taken.
So a creation that a rename has withdrawn no longer fails either. `StoredCatalogTest.aWithdrawnOneIsNot` expected that failure, and now expects another table.
