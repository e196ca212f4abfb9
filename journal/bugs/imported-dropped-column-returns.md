# A dropped column's values return in an imported file

- **Harm:** wrong answer
- **Found by:** the author of [the fix for a rename](imported-rename-then-add.md)
- **Test:** `OddTablesTest.aColumnThatIsDroppedAndAddedAgainIsNullInAnImportedFile`, `countsTellTheTwoApartOnceSnapshotsHaveExpired`, `swappedNamesAreRefused`

## How it showed
A column was dropped, and another added under its name. A file with no field ids gave the old values for it. By reading, two columns that swap names swap their values.

## Cause
Iceberg's library moves the name in the table's mapping, which is followed as written.

## Fix
[The manifest entry decides](../imported-files.md) which of a name's columns the file has.
