# A margin of large floats was summed with the other rows

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the last fixes to files
- **Test:** `MisreadTextTest.aMarginOfLargeFloatsMayBeOffInItsLastDigit`

## How it showed

Of 20 pivot tables from pandas with a grand total of 1e11, all were read with their `All` row, which doubles a sum. At 1e9 none was.

## Cause

A total could be off by 1e-6, which is less than the last digit of such a double.

## Fix

Where amounts have decimal places, it may also be off by 1e-14 of itself. Integers must still add up exactly, since long ids can differ by less.
