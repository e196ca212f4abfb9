# An export's `manifest.json` was a row of nulls

- **Harm:** wrong answer
- **Found by:** a tester (a model), from public reports
- **Test:** `UnseenSignsTest.aStrayFileIsNoRow`, `norIsItAmongManyFiles`

## How it showed

`count(*)` of two Parquet rows beside a manifest was 3.

## Cause

Only CSV files had to share a column with the rest.

## Fix

JSON files must too, and a single object beside other formats must share half of its keys. In a large table, files with unusual names are examined.
