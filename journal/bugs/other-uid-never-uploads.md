# A worker under another uid uploaded anew for ever

- **Harm:** never ends
- **Found by:** an independent tester (a model), operator
- **Test:** `LocalOutputFaultsTest.anotherUsersUploadIsRefusedWithTheReason`

## How it showed

The job's reason was that the upload took no more parts.

## Cause

An upload's folder of another user was taken for missing.

## Fix

It is a refusal that names the cause. Other workers are tried, and the job fails if none can write.
