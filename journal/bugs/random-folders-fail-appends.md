# Racing appends failed where a catalog draws its folders at random

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model), of the part "manual"
- **Test:** `CatalogTraitsTest.racingCreatorsGetOneFolderThoughTheCatalogDrawsThem`

## How it showed
Of three appends to a table that did not exist yet, two failed.

## Cause
Each was given another folder, and a loser cannot commit files from outside the winner's.

## Fix
The leader keeps the first folder that it was offered for a name, until it sees that table. Jobs that two leaders took can still differ, and the loser then fails with nothing committed.
