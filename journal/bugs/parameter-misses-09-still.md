# A number parameter missed 09 in an optional filter, and two were ordered as text

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to SQL and files
- **Test:** `DigitParametersTest.otherDigitsAreNotTakenForTextInSilence`

## How it showed

With 9, `mon = coalesce(nullif($m, ''), mon)`, `mon = CASE WHEN $m = 'all' THEN mon ELSE $m END` and `month IN (VALUES ($m), ('12'))` missed 09.
A check of the manual's caveats added that `$a < $b` was false for 9 and 10, and that `least` took 10000 before 9000, and 10.5 before 9.5.

## Cause

A value that could be either a parameter or other text was left alone, and so was a comparison of two parameters.

## Fix

`TextOrigins` leaves out the branches that constants rule out, so folders are answered. A value that stays mixed is checked in the rows where it equals a parameter.
Two parameters that are written as numbers fail the job if their order as text is another. Comparing them as numbers would guess: `202601` and `2027` may be the starts of dates.
