# A last row labelled Summe was summed with the rest

- **Harm:** wrong answer
- **Found by:** the author of the fix
- **Test:** `MisreadTextTest.aLastRowOfTotalsIsFoundHoweverAmountsAreWritten`

## How it showed

A German spreadsheet's total doubled the sum.

## Cause

Only English labels were known.

## Fix

The usual labels of German, French, Spanish, Italian and Dutch are known too. The row must still add up.
