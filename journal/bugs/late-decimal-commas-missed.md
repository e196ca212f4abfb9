# `1.200` is 1.2 beside some decimal commas that come after the sample

- **Harm:** wrong answer
- **Found by:** the author of the fix of `decimal-commas-unseen`, by reasoning
- **Test:** `UnseenSignsTest.decimalCommasCountInAPartitionThatIsSkipped`, `decimalCommasCountAfterAnotherCommaInTheSample`
- **Open:** for rows that a job skips, and columns whose sample had another comma

## How it showed

800,000 rows of `1.200` came before the first `4,55`. The answer was 1.2 under a filter that skipped the partition with the commas, and where the sample had `none, late` in their column.
A `LIMIT 1` was suspected too, but gave no wrong answer on one file of 6 or 28 MB, or on two files.

## Cause

[A scan follows late commas](decimal-commas-unseen.md) only in the pieces that it reads to their end, and only in columns that had no comma in the sample.

## Fix

None was tried. The first would need a read of the whole table. The second would need the sample's counts in each scan, so that remarks with commas cast no doubt.
