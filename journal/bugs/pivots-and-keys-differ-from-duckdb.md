# In DuckDB's dialect, a pivot after a join, a pivot of digits and a key spelt with `if` differed from DuckDB's

- **Harm:** wrong answer
- **Found by:** the author of the fix, who put about 150 queries on the binder's rules to both Spark and DuckDB, and 100 recorded ones of Spark's to DuckDB
- **Test:** `SqlCasesTest`, the last lines of `cases/syntax.sql`

## How it showed

A `PIVOT` after `CROSS JOIN` took only the last table. `FOR s IN (7)` also counted the text `07`. Under `ROLLUP`, `if(…)` was not the key `CASE …`.

## Cause

The first rule had been taken for Spark's alone. DuckDB compares a pivot's text as text, and its parser reads `if` and `ifnull` as `CASE` and
`coalesce`.

## Fix

Each follows DuckDB. In Spark's dialect the same queries showed no rule of DuckDB's that changes an answer of Spark's. About ten that Spark refuses
are answered, such as the use of an alias that is given twice. `row_number() OVER ()` was too, until 0.6.0.
