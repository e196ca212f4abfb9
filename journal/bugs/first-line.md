# A record above an empty column was taken for a header

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `MisreadTextTest.aWordAboveNothingDoesNotShowAHeader`

## How it showed

A headerless file of words whose last column was empty lost its first row.

## Cause

A word counted as written unlike all those below it when there were none.

## Fix

It needs a value below it, unless the file has no records at all.
