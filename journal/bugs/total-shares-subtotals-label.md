# A last row `Total,Total` below subtotals was summed with them

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to SQL and files
- **Test:** `MisreadTextTest.aTotalMayShareItsLabelWithSubtotals`

## How it showed

Rows such as `N,Total,8` above `Total,Total,12` summed to 36. In a file beyond the sample, so did those above `Total,,12`.

## Cause

A bare `Total` marked subtotals only in a column whose last value was something else. And a scan gave up judging the last row
once any column had two such labels, unless that row held the word "grand".

## Fix

One rule serves both: the last row belongs to the data only if each of its labels is also a value above it in the same column.
A table of statistics, with margins in every column, so kept its corner. It now [needs declared columns](../plain-file-rules.md).
One with margins in only some columns looks just like a report with subtotals, and needs its columns declared.
