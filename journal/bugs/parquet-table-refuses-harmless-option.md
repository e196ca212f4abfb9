# A Parquet table refused options that Parquet ignores

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of plain use
- **Test:** `TableFormatOptionsTest`

## How it showed

`USING parquet OPTIONS (header 'true')` was refused, and so was `overwriteSchema`. Spark and 0.4.0 made the table.

## Cause

Since [formats are followed](declared-format-ignored.md), every option is refused that is not listed as harmless.

## Fix

Parquet, ORC and Avro tables pass over CSV's common options, and `overwriteSchema`.

With the fix undone, `anOptionThatParquetIgnoresIsAccepted` fails.
