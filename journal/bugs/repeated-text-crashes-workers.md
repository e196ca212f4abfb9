# A window's sort sized its batches by codes, not by text

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `SorterTest.aMergesBatchesAreSizedByTheRowsLengthsNotByTheirCodes`

## How it showed

A window over 30,000 rows with one text of 32 KB, and then short ones, killed workers of 1 GB.

## Cause

That of [sort-unpacks-repeated-text](sort-unpacks-repeated-text.md). Also, `Sorter` chose the rows of a batch and the
run count of a merge from the bytes that it held, which for coded rows is four each.

## Fix

The same, and both figures now follow the rows' real lengths. Merges of long repeated text take fewer runs at once.
