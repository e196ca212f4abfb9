# Three seconds of a gateway's 302 failed a job as ACCESS_DENIED

- **Harm:** never ends
- **Found by:** an independent tester (a model), commits
- **Test:** `S3RepliesTest.anyOtherCallIsMadeAgain`

## How it showed

A worker took a redirect to a maintenance page for a refusal of its input.

## Cause

Every status that was not known to pass was a refusal.

## Fix

As for [a gateway's 404](store-gateway-404.md).
