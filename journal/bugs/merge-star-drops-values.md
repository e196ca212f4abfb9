# A star in MERGE left out columns

- **Harm:** lost data
- **Found by:** an independent tester (a model), of tables
- **Test:** `AcceptedClausesTest.aStarInAMergeMeansEveryColumn`, `inDuckDbAStarInAMergeGoesByPosition`

## How it showed
`INSERT *` stored null in a `uuid` column. In DuckDB's dialect it went by name, where DuckDB goes by position.

## Cause
The star stood for the writable columns, under Spark's rule.

## Fix
It stands for all columns, so such a table is refused. In DuckDB's dialect it goes by position. The same names in another order are refused there, since following DuckDB would swap the values of a script that was written for 0.4.0.
