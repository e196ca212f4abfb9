# A coordinator that started behind a gateway's 404 exited for good

- **Harm:** pool down
- **Found by:** an independent tester (a model), commits
- **Test:** `S3RepliesTest.anyOtherCallIsMadeAgain`

## How it showed

It exited with 2, after which it is never restarted.

## Cause

The 404 was taken for a missing bucket.

## Fix

As for [a running job](store-gateway-404.md): only `NoSuchBucket` is lasting.
