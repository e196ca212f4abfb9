# A moved pool said that its results had expired

- **Harm:** false statement
- **Found by:** an independent tester (a model), testing the operator's tools
- **Test:** `OperatingTest`, `aMovedFolderStillServesItsResults`

## How it showed

A result that was seconds old could not be fetched after a move of the folder.

## Cause

The log has the result's whole path.

## Fix

A result is looked up by its name in the present `state`.
