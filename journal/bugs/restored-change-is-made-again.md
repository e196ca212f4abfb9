# A restored script made a finished change of the catalog again

- **Harm:** a dropped schema came back; a false statement
- **Found by:** an independent tester (a model), of trails
- **Test:** `ScriptRunTest.aRestoredCreationBringsNoDroppedSchemaBack`, `aRestoredCascadeIsNotSaidToHaveFailed`

## How it showed

A backup held a script's last statement as begun. After the restore, in a REST catalog, a `CREATE SCHEMA` brought back a schema that had been dropped since. A `CASCADE` that had succeeded failed as `OUTPUT_EXISTS` on a newer schema.

## Cause

The change was tried again, as after a failover, and a namespace takes its receipts with it. The [trail](../trails.md) had the script's end, but only a forgotten effect was heeded.

## Fix

A change has succeeded if the trail shows a later statement's turn, and is in doubt if it shows another of its own. With no trail, a drop that finds a full schema without the receipt that it was bound to is in doubt too.
