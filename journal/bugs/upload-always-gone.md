# A store that lost every upload was uploaded to for ever

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `HopelessCommitTest.soDoesAStoreThatFindsNoUploadForAnyPart`

## How it showed

By reading, and then in the test.

## Cause

"No such upload" was never counted.

## Fix

Ten in a row, over a minute at least, fail the job as `UPLOAD_GONE`. Uploads that are given up in an outage do not count.
