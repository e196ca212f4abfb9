# Deleted rows came back after a partition's source was dropped

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the part "tables"
- **Test:** `DroppedSourcesTest`

## How it showed
After `DROP PARTITION FIELD hub` and `DROP COLUMN hub`, a `DELETE` brought back rows that another engine had deleted, or left the table unreadable.

## Cause
The library types every partitioning by the current columns. It wrote null for `hub` into the manifests that it copied, so delete files no longer matched their data files.

## Fix
The snapshot is built on a copy of the table that has those columns again (`DroppedSources`). Only the snapshot goes into the real version.

The first form of this fix made a table unwritable once a new column had the dropped one's name, as a tester of the fix found. The old field now gets another name too (`TableSafetyTest.aTableTakesRowsOnceAPartitionsSourceWasDroppedAndAddedAgain`).
