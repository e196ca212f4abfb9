# Metadata that was added after planning killed leaders at the commit

- **Harm:** pool down
- **Found by:** an independent tester (a model), leads
- **Test:** `IcebergLimitsTest.aSmallVersionThatUnpacksToTooMuchIsRefusedAtTheCommitAndWhenPinned`

## How it showed

The job was committing, so it could not be cancelled, and each leader read the file again.

## Cause

The commit read versions with no bound either.

## Fix

The count is in `StoreIo` and `CatalogHttp`, through which all metadata comes. A job that an earlier leader may have
committed ends as `OUTCOME_UNKNOWN`.
