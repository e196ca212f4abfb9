# A number parameter misses 09 in other text than folders of one width

- **Harm:** wrong answer
- **Found by:** the author of the fix
- **Test:** `DigitParametersTest.aNumberFindsItsDigitsInOtherText`
- **Open:** the parameter's text cannot tell whether 7 is meant to find 007

## How it showed

With 9, `month = $m` finds no row if `month` is text inside the files, or has folders of several widths.

## Cause

A parameter arrives as text, whatever it was given as.

## Fix

None yet. Comparing all such text as numbers was wrong too: see `parameter-meets-namesake`. Parameters would have to carry their types.
