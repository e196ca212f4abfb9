# An overwrite kept a day's other buckets in a Parquet table

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the fixes to scripts
- **Test:** `AcceptedClausesTest.aParquetTablesBucketsAreNoPartitions`, `SparkChangesTest` with `spark/formats.txt`

## How it showed
With `USING parquet PARTITIONED BY (d, bucket(4, id))`, a dynamic overwrite of a day left old rows of it.

## Cause
Any transform made the table Iceberg's, since Spark's two catalogs disagree. But they disagree on every `USING parquet`, and elsewhere Daybreak follows Spark's own.

## Fix
A table is Iceberg's only if Spark's own catalog refuses its partitioning: another transform, two `bucket()`s, or one of a partition column.
Tables that exist keep their behaviour. A script that was written for an Iceberg catalog now overwrites more in a new table, as with `CLUSTERED BY`. The changelog says to write `USING iceberg`.
