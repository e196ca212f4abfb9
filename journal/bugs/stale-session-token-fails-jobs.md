# A session token that the store refused failed jobs

- **Harm:** misleads
- **Found by:** an independent tester (a model), trying the fixes to the scheduler
- **Test:** `S3FaultsTest.aSessionTokenThatTheStoreRefusesIsTheFaultOfTheKeys`

## How it showed
Every worker had an old `AWS_SESSION_TOKEN`, and MinIO answered `InvalidTokenId`. The job failed with `ACCESS_DENIED`.

## Cause
Only the codes for a wrong key or signature were taken for the node's fault.

## Fix
`InvalidTokenId`, and AWS's `InvalidToken` and `InvalidSecurity`, are too. The latter two were tried only on a scripted server.
A 400 to a HEAD has no code, and is [a bug of its own](refused-token-fails-look.md).
