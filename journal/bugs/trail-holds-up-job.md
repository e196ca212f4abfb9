# For its trail, a job waits for a catalog or a warehouse that it does not use

- **Harm:** never ends
- **Found by:** an independent tester (a model), of trails
- **Test:** `RestoredJobTest.aThrottledWarehouseHoldsUpNoJobThatWritesElsewhere`, expected to fail. The REST catalog's case has none
- **Open**

## How it showed

A keyed script that only writes a directory waits while the REST catalog is down. With a local `state`, a job that writes elsewhere stays in `committing` while the warehouse is throttled. 0.4.0 ran both.

## Cause

[Trails](../trails.md) lie with the catalog's tables. `Trails.underKeyOf` asks the catalog for that folder unless the leader knows it already. With a local `state`, `Trails.begin` prefers it for every job.

## Fix

None was tried.
