# A late tombstone dropped another table's versions

- **Harm:** lost data
- **Found by:** the author of a fix, by reading
- **Test:** `FolderRacesTest.aTombstoneThatLandsOnAnotherTableSparesIt`

## How it showed
Another engine drops a table and makes it again while the pool's tombstone is on its way. The drop then deleted the new table's versions.

## Cause
An unmarked tombstone was believed, whatever lay below it.

## Fix
It gets the test that any other late version gets.
