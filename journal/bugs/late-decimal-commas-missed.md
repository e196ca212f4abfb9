# `1.200` is 1.2 beside decimal commas in rows that a job skips

- **Harm:** wrong answer
- **Found by:** the author of the fix of `decimal-commas-unseen`, by reasoning
- **Test:** `UnseenSignsTest.decimalCommasCountOnlyInPartitionsThatAreRead`, `decimalCommasCountAfterAnotherCommaInTheSample`, `MisreadTextTest.commasInTheSampleOutweighAFewLateAmounts`

## How it showed

800,000 rows of `1.200` came before the first `4,55`. The answer was 1.2 under a filter that skipped the partition with the commas, and where the sample had `none, late` in their column.
A `LIMIT 1` was suspected too, but gave no wrong answer on one file of 6 or 28 MB, or on two files.

## Cause

[A scan follows late commas](decimal-commas-unseen.md) only in the pieces that it reads to their end. It also left out every column that had a comma in the sample.

## Fix

The schema now has the number of each column's other commas in the sample, and a scan refuses once a piece's decimal commas outnumber those and its own.
Only a column with a list such as `1,2,3`, or a thousand other commas, is still left out.

For skipped rows, a build was tried in which `PartitionFilter` rules out no folder if the scan reads a column of values like `1.200`. It refused the test's table, and was taken back:

- Such a column is also an ordinary one, of weights with three decimals, and a job for one day then reads every day. On a clean table of 100 partitions of 5.6 MB,
  `daybreak reference` took 26 to 33 s of CPU, against 13 to 18 s, in three runs each on a loaded machine. That includes the start of the JVM.
- A job for a sound partition failed on a torn line in another.

The rows that the job does read are, byte for byte, those of a clean table of weights. So any fix must either read the others or refuse that table.
DuckDB and pandas give 1.2 too, so this is [no longer counted as a bug](../plain-file-rules.md).
