# A file whose record count is -1 was left out

- **Harm:** lost data
- **Found by:** an independent tester (a model), leads
- **Test:** `IcebergDamageTest.aFileWithNoCountOfItsRowsIsNotLeftOut`

## How it showed

A job succeeded with too few rows.

## Cause

Only files with a count above 0 were kept.

## Fix

The table is refused as `NOT_SUPPORTED`. The format requires the count, and no writer is known to leave it out for
Parquet.
