# New files of a table at s3a:// were named s3://, which Spark cannot read

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `IcebergFolderTest.newFilesAreNamedAsTheTableIs`

## How it showed

After an append, Spark could neither read nor write the table.

## Cause

Names in metadata were built from the URL by which grants are judged, which has one scheme.

## Fix

They are built from the table's own location. A logged output keeps the scheme that the user or the catalog gave, for a
new table, and `IcebergUrl.place` gives the store's name. The sweep compares plain names. No format changes, but a job's
status now shows `s3a://` if it was given so.
