# A late version hid a table that had been made anew

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `IcebergFolderTest.aVersionThatLandsAfterADropHidesNoNewTable`

## How it showed

A table was dropped and created again while `v3` was on its way. The late job succeeded, and nothing could read the
table.

## Cause

A commit required only that its number was free, and readers believed the highest.

## Fix

A job's version is hinted only after a second look. Above the hint, one of another table's UUID, or one that stands
alone without its manifests, is passed over, and its job fails. Deleting it was rejected, since a late delete could take
a real version of that number: it is replaced on condition when the new table gets there. If only other engines write
that table, it must be deleted by hand. Each look reads the hint, and each commit looks twice.
