# A rewrite gave untouched rows new ids

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the part "manual"
- **Test:** `RowLineageTest`

## How it showed
In format 3, a `DELETE` or a compaction changed `_row_id` and `_last_updated_sequence_number` of rows that it only copied.

## Cause
Nothing read or wrote those columns.

## Fix
A pinned file has what its rows inherit (`RowLineage`), and a rewrite reads and writes both values as columns. An updated row is removed and inserted, so it gets a new id, which the specification allows.

The first form of this fix refused a table with its own column `_row_id`, as a tester of the fix found. The two columns now take free names (`TableSafetyTest.aTableMayHaveItsOwnColumnOfTheNameOfRowIds`).
