# A repeated header was read as a row

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `MisreadTextTest.aRepeatedHeaderIsNoRow`

## How it showed

It passed with an unnamed first column, with declared columns or `header=true`, and in one column of numbers.

## Cause

The line was compared with the names that Daybreak gave, such as `column0`, and only if the header had been guessed.

## Fix

A blank field repeats an unnamed one, and a declared header is checked too. One word above words, and a line that begins with a single letter, still pass: those are ordinary values.
