# A copy of a pool's folder changed the original's tables

- **Harm:** lost data
- **Found by:** an independent tester (a model), testing the operator's tools
- **Test:** `OperatingTest`, `aCopyOfAFolderDoesNotStartOnTheWarehouseInTheOriginal`

## How it showed

A `DELETE` in the copy removed the original's rows.

## Cause

`up` moved `state` and the credentials with the folder, but not a warehouse inside it.

## Fix

`up` refuses. Iceberg's metadata has whole paths, so the copied tables would still be the original's files.
