# 31/01/26 became the year 31

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `MisreadTextTest.aYearOfTwoDigitsIsNoDate`

## How it showed

In a declared DATE, even with `date_order`, or after the sample, `31/01/26` was read as 0031-01-26.

## Cause

Files are read by the parser of casts, which takes the first number for the year however short it is, as DuckDB does.

## Fix

The parser refuses a year of one or two digits. Mending only files would have left the same answer to `CAST`, to partition folders and to Parquet strings. Under `TRY_CAST` it is null,
so that a query can fall back on `strptime`.

Two existing tests showed that `1-1-1` is written for the earliest date. That one still casts, but not in a file.
