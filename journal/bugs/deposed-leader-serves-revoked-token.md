# A leader that woke from a pause served a revoked token

- **Harm:** pool down
- **Found by:** an independent tester (a model), commits
- **Test:** `LeaseTest.aLeaderThatHasSleptByEitherClockMustCommitAgain`

## How it showed

It gave a job's SQL to a token that its successor had revoked.

## Cause

Reads needed no proof that it still led.

## Fix

Tokens are judged within a `Lease` of one second from the start of a committed append, and a new leader changes no right in its first 1.1 s. An idle leader that is being polled appends two empty entries a second, and the first request after a lull waits for one.
