# TRY_CAST gave null for an interval with months

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.textIsReadByItsOwnDialect`

## How it showed

A column's `3 months` or `2 hours ago` became null, and `TRY_CAST('junk' AS INTERVAL)` failed.

## Cause

Literals and columns had two grammars. That of columns knew no months and no "ago", and that of literals no `TRY`.

## Fix

`TimeParser` reads both. A column's interval cannot hold months, so they fail the job under `TRY` too, by name.
