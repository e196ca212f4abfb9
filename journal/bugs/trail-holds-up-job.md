# For its trail, a job waited for a catalog or a warehouse that it did not use

- **Harm:** never ends
- **Found by:** an independent tester (a model), of trails
- **Test:** `RestoredJobTest.aThrottledWarehouseHoldsUpNoJobThatWritesElsewhere`, `TrailsTest.aKeyIsFoundWithoutAWarehouseThatTheScriptDoesNotUse`

## How it showed

A keyed script that only wrote a directory waited while the REST catalog was down. With a local `state`, a job that wrote elsewhere stayed in `committing` while the warehouse was throttled. 0.4.0 ran both.

## Cause

Every script's [trail](../trails.md) lay with the catalog's tables, and with a local `state` every job's did.

## Fix

A trail lies in a store that its job needs anyway. The catalog takes another job's trail only if those all refuse it, and that job then does depend on it. A look for keys there is given up after 2 s.
