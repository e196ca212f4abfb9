# An empty 200 to a completion gave success with no output

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `S3RepliesTest.aWriteIsLeftInDoubt`, `S3RepliesTest.aResultThatIsCutAnywhereIsNotTakenForTheWhole`

## How it showed

The connection ended after the head of the reply, and the upload had not been completed. The job succeeded.

## Cause

The SDK makes an empty result of an empty body, and `S3Store` dropped the result.

## Fix

`S3Replies` states what each reply must hold: an ETag, an upload's id, `IsTruncated`, or status 204. Without it the reply is a lost one. This covers puts, parts, aborts, deletions and every listing.
