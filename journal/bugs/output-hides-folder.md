# An output took the name of a folder in a bucket

- **Harm:** lost data
- **Found by:** an independent tester (a model), connectors
- **Test:** `OutputsTest.anOutputNeverTakesTheNameOfAFolder`, `HopelessCommitTest.aFolderThatHasTakenTheNameInABucketIsNotHidden`, `ListingTest.aUrlThatIsBothAFileAndAFolderIsRefused`

## How it showed

With no `--overwrite`, MinIO hid the folder's files. Another store went on reading them in place of the output.

## Cause

Only the key was looked at, and a listing preferred the folder.

## Fix

Such an output is refused at submission and again before it is published, and an input that is both is refused. That costs two listings for an output, and a HEAD for a table.
