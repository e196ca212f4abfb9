# In any case, i matched the dotless i

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.edgeValuesAreRight`

## How it showed

`[^a-z]` with the option `i` did not match `ı`.

## Cause

The library folds cases as Java does, and RE2 by simple folding. They differ on `ı` and `İ`.

## Fix

`Re2Syntax` gives each letter or class that has some of those four letters the ones that RE2 would match.
