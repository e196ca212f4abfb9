# A store that lost every upload was uploaded to for ever

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `HopelessCommitTest.aJobWhosePartsFindNoUploadWaitsLikewise`

## How it showed

By reading, and then in the test.

## Cause

"No such upload" was never counted. The status lost its reason at each new upload, and a job that had once decided to commit could not be cancelled.

## Fix

From the third lost upload on, the status keeps the reason, and the job [can be cancelled](cancel-loses-between-uploads.md). It still uploads again, after a pause of up to 5 s, until the store is mended.

A first fix failed the job after ten. That failed jobs for a passing fault, and took a new limit in the promises, so it was undone.
