# A last row of totals doubled a sum

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `MisreadTextTest.aLastRowOfTotalsIsFoundHoweverAmountsAreWritten`, `aTotalAboveEmptyRowsIsFoundBeyondTheSample`

## How it showed

The row was missed with decimal commas, groups, padding, a `\N` above it, or empty rows below it.

## Cause

`TotalRow` had a grammar of its own for amounts, and took the last row as it stood.

## Fix

It reads amounts by `Spelling`, with each decimal mark unless one is declared, and passes over stand-ins for null, currency signs and empty rows.
