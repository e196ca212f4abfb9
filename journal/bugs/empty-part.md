# An empty .parquet.gzip part was skipped

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ListingTest.anEmptyPartOfCompressedParquetIsAnError`

## How it showed

The count lacked its rows.

## Cause

The list of endings that always have bytes lacked `gzip`.

## Fix

It has it.
