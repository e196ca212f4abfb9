# A replacement committed metadata that nobody could read

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the part "reports"; others met it in a REST catalog, and through an infinite default
- **Test:** `TableSafetyTest.aReplacementChangesTheTypeOfAPartitionsSource`, `aReplacementBringsBackAColumnThatTheTableWasPartitionedBy`, `aVersionThatCannotBeParsedIsNotCommitted`

## How it showed
After `CREATE OR REPLACE TABLE` made a `DATE` of the source of `hours(seen)`, every statement on the table failed, `DROP` too. In a REST catalog the statement never ended. `SET DEFAULT double('infinity')` did the same.

## Cause
The library keeps a column's id by its name, and keeps old partitionings. It builds and writes versions that its own parser refuses.

## Fix
Every next version is parsed back before it is sent (`TableHome.Next`). A transform's source whose type is not merely widened gets a new id.

The first try gave a new id to the source of an identity field too. That cannot be parsed either: the old field has the column's name, and must then be its source.
So that one keeps its id, and gets it back if it was dropped in between. A column that is the source of both kinds, and changes its type so, is refused.
For the same reason, a query of an earlier snapshot now leaves out the partitionings that the snapshot does not use.
