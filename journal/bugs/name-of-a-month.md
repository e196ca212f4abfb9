# Trino's formats read only one length of a month's name

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.textIsReadByItsOwnDialect`

## How it showed

`%b` failed on `January`, and `%M` on `Jan`.

## Cause

They had strptime's rule.

## Fix

The full name is tried, and then the short one.
