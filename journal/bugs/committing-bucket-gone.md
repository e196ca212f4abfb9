# A job waited for ever on a deleted bucket

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `S3RepliesTest.aBucketThatHasGoneHoldsNoUpload`

## How it showed

The completion's reply was lost, and the bucket was then deleted.

## Cause

`NoSuchBucket` failed the look at the upload, which was waited out.

## Fix

A bucket that has gone holds no upload, so the job ends as `OUTCOME_UNKNOWN`.
