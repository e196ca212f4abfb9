# A submission got 403 while the leader's keys were refused

- **Harm:** misleads
- **Found by:** the author of an earlier fix, by reading, and an independent tester (a model)
- **Test:** `StoreTroubleTest.aRequestIsToldToTryAgainWhileTheLeadersKeysAreRefused`
- **Open:** a fix was undone

## How it showed

While the store answered `InvalidAccessKeyId`, as during a rotation, a submission or a request for a plan was refused as `ACCESS_DENIED`. Jobs that had been accepted waited.

## Cause

Only a job's own calls took such a refusal for the leader's fault.

## Fix

None. Requests were given 503, which clients try again (4e005119). A tester then mistyped a secret: every command was silent for a minute, and said first that no leader had
answered. That is more common than a rotation, so it was undone. Not tried: 503 only if the store has accepted the same keys before.
