# A job that only the leader had left to publish was said to wait for workers

- **Harm:** misleads
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `ReportsTest.aJobThatIsBeingPublishedWaitsForNoWorker`

## How it showed
With no worker up, a `committing` job whose store was slow had the reason "Waiting for workers to join."

## Cause
Every admitted job got that reason while the pool was empty.

## Fix
One whose parts are all uploaded does not.
