# A job succeeded though a sync of its table's folder had failed

- **Harm:** lost data
- **Found by:** an independent reader (a model), of every success and deletion
- **Test:** `TableCommitTest.aJobSucceedsOnlyOnceItsNamesAreDurable`

## How it showed
With a sync that fails after a file has been named, the next try saw the file and went on. A power cut could then have taken away a version or a data file.

## Cause
A name that can be seen was taken for a durable one.

## Fix
The leader syncs the job's data folder before the commit, and `metadata/` before it reports success. It costs two syncs in a local folder, and nothing in a bucket.
