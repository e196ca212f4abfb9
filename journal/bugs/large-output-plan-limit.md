# A large output of wide rows failed after its scan, for the size of its plan

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `HugeOutputTest.everyMessageAndPlanStaysWithinItsLimit`

## How it showed

Rows of 10 KB failed with "This query's plan is over 16 MiB" once the output had about 1,600 ranges.

## Cause

The bounds of the ranges were whole sampled rows, up to 16,384 of them, and are part of a stage's program.

## Fix

Bounds are some of a stage's samples, which now take at most 8 MiB ([wide-rows-summary](wide-rows-summary.md)). A bound may lack its last keys, which `RangeFinder` takes for nulls. The range keeps its whole order, so it is not mistaken for one from an early sample. Ranges never change an output's bytes, and stored plans read as before.
