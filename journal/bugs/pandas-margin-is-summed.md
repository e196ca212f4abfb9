# The `All` row of a pivot table was summed with the others

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to files
- **Test:** `MisreadTextTest.theMarginOfAPivotTableIsNoRow`, `aMarginIsFoundBeyondTheSample`, `otherRowsThatAreNamedAllAreData`

## How it showed

pandas ends a table with `margins=True` in a row such as `All,12`. It was read as data, which doubles a sum.

## Cause

`All` was not among the labels of totals.

## Fix

It is an ordinary value far more often than `Total` is, so it has a stricter rule. The last row is refused if it begins with its column's only `All`, perhaps after
an index from 0, and every other field is empty or the sum of its column. Ids that count 1, 2, 3 are not enough.
A large file that ends in `All` and numbers is read once more, until a second `All` is met.

A margin of means cannot be told from a record, since the weights are not in the file. It is read as one, as such a `Total` is.

Another tester added LibreOffice's `Total Result`, which is now a label like `Grand Total` (`aLastRowOfTotalsIsFoundHoweverAmountsAreWritten`).
