# pandas' durations of whole days are ordered as text

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying other tools' files
- **Test:** `MisreadTextTest.durationsOfWholeDaysAreTextUntilTheyAreCast`

## How it showed

`max` of `9 days` and `10 days` in a CSV file is `9 days`.

## Cause

A number with a word is plain text, as the manual says.

## Fix

None is needed: the column is text, and DuckDB and pandas give the same answer. [The rules for plain files](../plain-file-rules.md) has the argument.
