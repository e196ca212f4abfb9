# A partition's column showed a null that no filter found

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in a review of 0.3.0
- **Test:** `OddTablesTest.withNoCountOfNullsAPartitionsColumnIsItsValueInEveryClause`

## How it showed
An imported file in the partition north had north, null and north, and its entry counted no nulls. `SELECT` showed the null, and `IS NULL` found none.

## Cause
Files were skipped by their partition's value, but scans read the file's own.

## Fix
Scans give the partition's value too, as Spark does. See [imported files](../imported-files.md).
