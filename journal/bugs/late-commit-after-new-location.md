# A late commit landed after its job had failed and deleted its files

- **Harm:** lost data
- **Found by:** an independent tester (a model), connectors
- **Test:** `CatalogCommitTest.aJobIsNotRejectedWhileItsCommitCanStillLand`

## How it showed

A commit was held up, and the table got a new location. The job failed, and then the commit was taken.

## Cause

Every cause for rejection was thought to stop a request that is under way. A catalog's requirements cover neither the
location nor the properties.

## Fix

For such a cause the job waits until no request can be under way, which takes up to 15 minutes after a lost reply.
