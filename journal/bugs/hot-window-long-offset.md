# A cut window that reached over 2,048 rows failed as INTERNAL_ERROR

- **Harm:** never ends
- **Found by:** an independent tester (a model), answers
- **Test:** `CutWindowsTest.aCallReachesMoreRowsThanABatchHas`

## How it showed

`lag(x, 10080) OVER (ORDER BY id)` over four million rows overran an array.

## Cause

`PieceEdges` gave a piece's neighbours as one batch.

## Fix

It gives them in slices. The test compares frames, `lag`, `lead` and `nth_value` with DuckDB. No cost.
