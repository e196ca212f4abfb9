# A WHERE without FROM hid an outer column

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.rewrittenTokensKeepTheirMeaning`

## How it showed

In `EXISTS (SELECT 1 WHERE col0 > 0)`, `col0` was always true.

## Cause

The rewriting added `FROM (VALUES TRUE)`, whose column has that name.

## Fix

It adds a marker, which binds to one row without columns.
