# (?m)^ missed the last, empty line

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.edgeValuesAreRight`

## How it showed

`(?m)^$` did not match a text that ends in a line feed.

## Cause

In Java no line starts at the end of the text.

## Fix

Such a text is searched with a second form of the pattern, in which `^` matches at the end too.
