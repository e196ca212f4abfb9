# A submission got 403 while the leader's keys were refused

- **Harm:** misleads
- **Found by:** the author of an earlier fix, by reading, and an independent tester (a model)
- **Test:** `StoreTroubleTest.aRequestIsToldToTryAgainWhileTheLeadersKeysAreRefused`

## How it showed

While the store answered `InvalidAccessKeyId`, as during a rotation, a submission or a request for a plan was refused as `ACCESS_DENIED`. Jobs that had been accepted waited.

## Cause

Only a job's own calls took such a refusal for the leader's fault.

## Fix

Requests follow the same rule, `JobException.codeAtLeader`, and get 503, which clients try again. With keys that are simply wrong, a command now reports them only after its minute of tries.
