# A submission got 403 while the leader's keys were refused

- **Harm:** misleads
- **Found by:** the author of an earlier fix, by reading, and an independent tester (a model)
- **Test:** `StoreTroubleTest.aRequestIsToldToTryAgainWhileTheLeadersKeysAreRefused`, `butIsRefusedAtOnceIfTheStoreHasNeverAcceptedThem`

## How it showed

While the store answered `InvalidAccessKeyId`, as during a rotation, a submission or a request for a plan was refused as `ACCESS_DENIED`. Jobs that had been accepted waited.

## Cause

Only a job's own calls took such a refusal for the leader's fault.

## Fix

First, all such requests were given 503, which clients try again (4e005119). A tester then mistyped a secret: every command was silent for a minute, and said first that no leader had
answered. That is more common than a rotation, so it was undone.

Now a request gets 503 only if the store has carried out any request of the leader's process. With a mistyped secret it never has, and the 403 comes at once.
It also does from a leader that first uses the store during a rotation, as one with a local `state` can: it cannot tell the two apart.

Cost: keys that are revoked for good under a running leader are reported after the client's minute of tries, as any other outage of the store is.
