# A gateway's 404 failed commits, and could delete a committed snapshot's files

- **Harm:** lost data
- **Found by:** an independent tester (a model), connectors
- **Test:** `CatalogCommitTest.aCommitWaitsWhileTheGatewayHasNoRoute`

## How it showed

Ten seconds of 404 failed a job as `OUTPUT_EXISTS`. After a lost reply, its live files were deleted.

## Cause

Any 404 meant that there was no table. The library had repeated the commit unseen, so there was no doubt either.

## Fix

Only the catalog's own error, with a type that names a table or namespace, means absent. Any other 404 is an outage, so
a wrong `uri` is now reported as one. `TableSweep` keeps the files of a job that has manifests unless the table, or the
search for a renamed one, shows that they are unused.
