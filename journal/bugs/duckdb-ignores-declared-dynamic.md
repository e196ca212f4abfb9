# In DuckDB's dialect, an overwrite emptied a table that was declared dynamic

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the fixes to scripts
- **Test:** `AcceptedClausesTest.aTableThatIsDeclaredDynamicIsSoInDuckDbsDialect`

## How it showed
`INSERT OVERWRITE t SELECT 9, 'a'` deleted the other days of a table that was `STORED AS PARQUET`. The manual says that it keeps them.

## Cause
The fix of `declared-format-ignored` asked for the table's mode only in Spark's dialect.

## Fix
Both dialects ask. In DuckDB's, `PARTITION (day)` stays dynamic even if the table is declared static, as the manual says.
