# Durations are still compared as text in three forms

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the last fixes to files
- **Test:** `MisreadTextTest.aDurationMeetsAWiderOneAsTextUntilItIsCast`, `durationsInJsonOrFromPythonAreTextUntilTheyAreCast`

## How it showed

`d < '10 days 00:00:00'` drops `3 days 02:00:00` if all the column's days have one digit. `max` is `9 days 00:00:00` beside `10 days 00:00:00` in JSON Lines,
and so with Python's `9 days, 1:00:00` in CSV. 0.2.0 does the same.

## Cause

[The check of durations](durations-ordered-as-text.md) does not compare a literal's width, JSON strings are judged as quoted numbers, and Python's form is taken for words.

## Fix

None is needed: the columns are text, and DuckDB and pandas give the same answers. [The rules for plain files](../plain-file-rules.md) has the argument.
The advice to cast them was wrong for Python's form, whose comma must go first.
