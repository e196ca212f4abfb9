# Two columns got one field id, and the table was unreadable

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `IcebergFolderTest.namesThatSqlTellsApartAreTwoColumns`, `DotlessNamesTest`

## How it showed

An append to a table with `sinir` and `sınır` succeeded, and its file could not be read.

## Cause

Columns were matched by `equalsIgnoreCase`, which takes a dotless i for an i. SQL and scans use `toLowerCase`.

## Fix

`NameCase` is the one way to match names, and an output with one field id twice is refused. The same mistake gave wrong
answers elsewhere: partition folders of both names got one value, a subquery took its own `sinir` for the outer `sınır`,
and a natural join joined on them. A query that named the column `İL` as `il` must now write `İL`.
