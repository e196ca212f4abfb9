# An outage of STS failed jobs

- **Harm:** jobs fail
- **Found by:** an independent tester (a model), in 0.5.0
- **Test:** `NodeKeysTest`

## How it showed

With a role, 20 s of `Throttling` or `IDPCommunicationError` failed three of six jobs as `ACCESS_DENIED`.

## Cause

The SDK's chain reports a failed source as it does a missing one. Later failures came as STS's own 400, and were read as the store's.

## Fix

`NodeKeys` wraps the source. Once it is declared or has worked, any failure of it is an outage, in which nothing was sent. A declared role no longer falls
through to the machine's own.
