# A rotation of keys failed jobs at once

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `WhoseFaultTest.keysThatTheStoreRefusesForAWhileFailNoJob`

## How it showed
The store refused every worker's keys for 20 s, and a job failed as `ACCESS_DENIED`.

## Cause
That every worker was denied was taken for the job's fault.

## Fix
`InvalidAccessKeyId` and `SignatureDoesNotMatch` are about the worker, so they never fail a job, which waits and gives the store's
answer. Valid keys that have lost their rights still look like a denied input. Telling those apart would take a call by the
leader, which was not built.
