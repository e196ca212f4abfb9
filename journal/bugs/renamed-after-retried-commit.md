# A commit that was repeated unseen, after a rename, deleted the table's live files

- **Harm:** lost data
- **Found by:** an independent tester (a model), commits
- **Test:** `CatalogCommitTest.aCommitIsNeverRepeatedUnseen`

## How it showed

The gateway answered a commit that had landed with 503 and `Retry-After`. The repeat got the catalog's own 404, and the
job failed and was swept.

## Cause

The library's client repeats a POST after 429 or such a 503, and cannot be told not to.

## Fix

`CatalogHttp` sends each request once. If the table is gone after a commit was sent, the catalog is searched for the
job's snapshot.
