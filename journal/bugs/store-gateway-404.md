# Three seconds of a gateway's 404 failed a job as INPUT_CHANGED

- **Harm:** never ends
- **Found by:** an independent tester (a model), connectors
- **Test:** `S3RepliesTest.anyOtherCallIsMadeAgain`

## How it showed

The job blamed a file that nobody had touched.

## Cause

Any 404 was taken for a missing key, or for a finished abort.

## Fix

An error with no S3 code, and without the store's `x-amz-request-id`, is an outage, but for statuses that judge the request itself, such as 413. A 404 always needs a code. A HEAD's 403 or 404 without that header is confirmed by a GET, so a store that never sends the header pays one more call for each missing key. A wrong endpoint now makes jobs wait, with the reason.
