# A cast failed on a zone's name in a row that a join removes

- **Harm:** never ends
- **Found by:** an independent tester (a model), lineage
- **Test:** `ExpectedRowsTest.textIsReadByItsOwnDialect`

## How it showed

`WHERE s::TIMESTAMP > …` failed the job, though the same row with junk did not.

## Cause

The form of a condition that may run early used `TRY_CAST`, which does not hide a good time that its type cannot hold. Nor did a query's own `TRY_CAST` or `TRY` count as able to fail.

## Fix

That form has a flag which hides those too, and `Failures` counts both.
