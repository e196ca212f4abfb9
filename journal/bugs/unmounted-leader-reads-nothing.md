# A leader without the shared mount read a table as empty

- **Harm:** lost data
- **Found by:** an independent tester (a model), operator
- **Test:** `ListingTest.aFolderBelowABareMountPointIsNotAnEmptyTable`

## How it showed

With declared columns the job succeeded with no rows, and replaced a good output.

## Cause

A missing folder was an empty table.

## Fix

It is one only if there are files near it, as for a day with no rows. Otherwise it is `TABLE_NOT_FOUND`. A table that is itself the mount point still looks empty: nothing tells the two apart.
