# pandas' durations of whole days are ordered as text

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying other tools' files
- **Test:** `MisreadTextTest.durationsOfWholeDaysAreNotOrderedAsText`
- **Open**

## How it showed

`max` of `9 days` and `10 days` in a CSV file is `9 days`.

## Cause

A number with a word is plain text, as the manual says.

## Fix

None was built. [The fix for other durations](durations-ordered-as-text.md) left this form out, since a refusal would also hit clean labels, such as terms of payment.
