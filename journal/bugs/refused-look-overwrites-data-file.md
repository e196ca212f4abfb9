# A refused look at a data file counted as a free name

- **Harm:** lost data
- **Found by:** an independent reader (a model), of every success and deletion
- **Test:** `DataFolderTest.aRefusedLookDoesNotShowThatANameIsFree`

## How it showed
By reading only. A restored job with a newer input could write over a file that it had committed, if the store refused its look at that file.

## Cause
The refusal was taken for absence, and a put has no condition once its bucket is known to keep ETags.

## Fix
After a refused look the put is always conditional. If the name is taken and still cannot be read, the job fails as `ACCESS_DENIED`.
