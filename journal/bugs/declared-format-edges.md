# The first fixes of formats and semicolons missed cases

- **Harm:** lost data, wrong answer, unjust failure
- **Found by:** an independent tester (a model), of the fixes to scripts
- **Test:** `SparkChangesTest`, `AcceptedClausesTest`

## How it showed
`LIKE … USING orc` lost the dynamic mode. A default of `''` made a partition of its own. Text wrapped around in a `TINYINT`. `FOR ALL COLUMNS` still swallowed a statement.
A Parquet table's field enforced `NOT NULL`, a variable could not hold an `UPDATE` of two lines, and a widened `FLOAT` broke its view.

## Cause
Each rule was narrower or wider than Spark's.

## Fix
Each follows Spark. `USING parquet` with `bucket()` stays Iceberg's table, since Spark's two catalogs disagree about it.
