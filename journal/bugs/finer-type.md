# A filter hid a finer type in a file that was not examined

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `DoubtfulFootersTest.aFinerTypeInAFileThatWasNotExaminedIsNotRoundedAway`

## How it showed

One file of 4,100 had 0.0040 in a table that was inferred as DECIMAL(10,2). `x > 0` lost the row, where the manual says that the query fails.
So it was with a timestamp among dates, and with nanoseconds.

## Cause

The bounds were rounded to the table's type, and ruled the row group out before the scan could object to its type.

## Fix

`Pruning.scanned` gives bounds as the scan gives values: where that would fail, they are unknown. Pinning and the scan both use it.
