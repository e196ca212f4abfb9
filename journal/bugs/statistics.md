# False statistics in a Parquet footer blanked columns and hid rows

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `DoubtfulFootersTest`

## How it showed

A half-null column from Polars was read as all null. `x < 0` missed a negative decimal or double from Polars. `IS NULL` found nothing in a
categorical column from Arrow 4. A minimum above the maximum hid every row.

## Cause

Every footer was believed, but for the decimals of Arrow before 4.0.

## Fix

`StatisticsTrust` says what each writer gets right. A count of all nulls beside bounds, and a minimum above the maximum, count for nothing whoever wrote them.

The plan was to distrust only Polars' floats and decimals. Its tracker also has false bounds of integers (pola-rs/polars 7842 and 15323), and its
files name no release, so none of its statistics are used. **Cost:** no row group of a Polars file is skipped. Nor is one by decimals in bytes, unless
parquet-java, Arrow, DuckDB or Daybreak wrote it.

That alone would have refused tables that worked: a file whose column is all null takes the other files' type, and that was known by the same count.
So the count still guides the type, and the scan reads such a chunk and fails if it has a value after all.

A job that was pinned before the upgrade keeps the bounds that were logged with it.
