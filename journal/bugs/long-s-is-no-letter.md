# The long s is no letter in a pattern that ignores case

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), reading the binder and the kernels
- **Test:** `ExpectedRowsTest.aLongSIsALetterInAnyCase`

## How it showed

`(?i)\W` matched `ſ`, and `(?i)[[:upper:]]` did not. In DuckDB it is the other way round.

## Cause

RE2 folds the case of named classes, which adds `ſ` to those that have `s`. In Java's syntax they stay ASCII.

## Fix

`Re2Syntax` spells each class out, as `[0-9A-Za-z_]` for `\w`, so the library folds it. Where case is ignored, `upper` and `lower` are both
`A-Za-z`, which keeps the rule for `ı` and `İ` right under an inner negation. A query in `functions.sql` compares every class with DuckDB's,
in each negation, on ASCII and those four letters.
