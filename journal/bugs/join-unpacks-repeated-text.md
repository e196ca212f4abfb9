# A join's table copied a repeated text once for each row

- **Harm:** never ends
- **Found by:** an independent tester (a model), lineage
- **Test:** `RowBufferTest.codedRowsShareTheirTextAlsoOnceTheBufferHasLeftCodes`

## How it showed

A side of 1.3 MB, with one text of 8 KB in 50,000 rows, killed workers of 512 MB.

## Cause

That of [sort-unpacks-repeated-text](sort-unpacks-repeated-text.md): a join's table is such a buffer.

## Fix

The same. The join itself did not change.
