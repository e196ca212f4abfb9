# The long s is no letter in a pattern that ignores case

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), reading the binder and the kernels
- **Test:** `ExpectedRowsTest.aLongSIsALetterInAnyCase`
- **Open**

## How it showed

`(?i)\W` matched `ſ`, and `(?i)[[:upper:]]` did not. In DuckDB it is the other way round.

## Cause

RE2 folds the case of named classes, which adds `ſ` to those that have `s`. In Java's syntax they stay ASCII.

## Fix

None was built. Spelling the classes out would fold them, but would also send every such pattern through the rules for `ı` and `İ` in `Re2Syntax`,
which know only an outermost negation. That puts common patterns at risk for a letter that modern text does not use.
