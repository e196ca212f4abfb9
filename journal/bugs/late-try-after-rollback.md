# A late commit broke a table of format 1 that had been rolled back

- **Harm:** lost data
- **Found by:** an independent reader (a model), of every success and deletion
- **Test:** `CatalogCommitTest.aTryThatComesAfterARollbackBreaksNothing`

## How it showed
A request to commit was held up, and the second try succeeded. The table was rolled back, and the first then landed. Its manifests had been swept, so the table was unreadable.

## Cause
Format 1 has no sequence numbers, so after the rollback all that the request required held again.

## Fix
All tries of a job have one snapshot id, so the catalog refuses the late one. If that snapshot has expired too, it can still land, and brings the job's rows back
once: a catalog has no requirement that would stop it. So in such a table the manifests of lost tries stay.
