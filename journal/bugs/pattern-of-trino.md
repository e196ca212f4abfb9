# Trino's patterns missed POSIX classes and Unicode's cases

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.textIsReadByItsOwnDialect`

## How it showed

`[^[:alpha:]]` was a class of six characters, and `(?i)é` missed `É`.

## Cause

They were read as plain Java.

## Fix

`TrinoSyntax` rewrites them, for `regexp_like` too. A first guess was that `\w`, `\d` and `\s` know Unicode there. Joni 2.1.5.3, Trino's library, showed that they do not, and that `\b` does.
