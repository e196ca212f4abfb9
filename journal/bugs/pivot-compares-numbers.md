# DuckDB's `PIVOT` compared values, and not their texts

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the connectors
- **Test:** `SqlCasesTest` with `cases/syntax.sql`

## How it showed
`IN ('01')` matched the integer 1. DuckDB gives null.

## Cause
Only a column of text was compared as text.

## Fix
Both sides are always cast to text. So, as in DuckDB, `1.5` no longer matches the decimal 1.50.
