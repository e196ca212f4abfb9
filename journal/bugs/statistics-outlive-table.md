# An expiry or a drop left other engines' files of statistics

- **Harm:** a false statement
- **Found by:** an independent tester (a model), of the part "specs"
- **Test:** `CatalogTraitsTest.anExpiryDeletesTheStatisticsOfItsSnapshotsAlone`

## How it showed
The file of an expired snapshot stayed.

## Cause
Only the files that snapshots name were deleted, and the table's metadata names these.

## Fix
A drop deletes them. An expiry deletes those of the version that it built on which a look with its receipt lacks. If its leader dies in between, they stay.
