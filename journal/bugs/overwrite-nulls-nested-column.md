# An output that left out a nested column erased it

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the manual
- **Test:** `IcebergWriteTest.aNestedColumnMayNotBeLeftOut`

## How it showed
A job with `--overwrite` forgot an array column, and succeeded with nulls in it.

## Cause
An exception from when nested values could not be written.

## Fix
Only a column that no query can give may be left out.

## Recovery
Tried after an upgrade, on a warehouse's table whose array 0.4.0 had erased. A `MERGE` from `VERSION AS OF` the snapshot before brought it back.
So it did for a field that ``DROP COLUMN `a.b` `` had dropped, after `ADD COLUMN a.b`, which put the field last in its struct.
