# Two columns got one field id, and the table was unreadable

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `IcebergFolderTest.namesThatSqlTellsApartAreTwoColumns`

## How it showed

An append to a table with `sinir` and `sınır` succeeded, and its file could not be read.

## Cause

Columns were matched by `equalsIgnoreCase`, which takes a dotless i for an i. SQL and scans use `toLowerCase`.

## Fix

They are matched as scans match them, and an output with one field id twice is refused.
