# A number parameter missed 09 in other text than folders of one width

- **Harm:** wrong answer
- **Found by:** the author of the fix
- **Test:** `DigitParametersTest.otherDigitsAreNotTakenForTextInSilence`

## How it showed

With 9, `month = $m` found no row if `month` was text inside the files, had folders of several widths, or was `coalesce(month, 'all')`.
`least` and `greatest` of three values ordered a folder and a parameter as text.

## Cause

A parameter arrives as text, whatever it was given as.

## Fix

Folders of one width are now numbers beside words such as 'all' too, and in `least` and `greatest` of any length.

For other text no answer is right for everyone: one user's 7 means the month 07, and another's must not take the store 007 (`parameter-meets-namesake`).
Typed parameters would not tell them apart either, since the command line and Airflow's templates give only text.
So `AmbiguousDigits` fails the job at a row for which the two readings differ, and names the casts. Every other row is compared as before.
A file's declared `VARCHAR` column is text by the user's own word, and is not checked.

A plain condition leads the check, so that scans still skip files. For that reason an order beside four digits or more checks only padded values:
otherwise `day >= $day` would read every day. It costs such a scan its key filter, and an order beside a shorter parameter reads every row of digits.
