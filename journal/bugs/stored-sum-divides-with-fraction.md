# `//` gives a fraction of a stored sum of integers

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the connectors
- **Test:** `AcceptedClausesTest.aStoredSumOfIntegersIsAnInteger`

## Cause

A sum of integers is a `HUGEINT`, which a table keeps as `decimal(38, 0)`. `3 // 2` was then 1.5, as it is in DuckDB for that decimal. In a table of DuckDB's own it is 1.

## Fix

The property `daybreak.integers` lists the ids of such fields, so it follows a renaming. DuckDB's dialect casts them as it reads them. Spark's sees the decimal, as Spark does.

A table of 0.4.0 and a Parquet output have no such record, and equal those of a declared `DECIMAL(38, 0)`. `ALTER COLUMN … TYPE HUGEINT` marks a table's column.

Giving the scan that type was rejected: Spark's dialect takes a file's `HUGEINT` for an unsigned 64-bit integer.

**Costs.** A filter on such a column tests a cast, and so may skip fewer files. `DESCRIBE` still sees the decimal.
