# A computed fraction picked the next row

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.edgeValuesAreRight`

## How it showed

`quantile_disc(i, 5 / 6)` of six rows gave the sixth.

## Cause

The double's digits were multiplied exactly by the count.

## Fix

The first row whose rank over the count reaches the fraction is taken, in doubles. Multiplying in doubles would have broken 7 / 100 of 100 rows.
