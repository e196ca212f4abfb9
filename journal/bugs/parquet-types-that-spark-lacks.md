# Spark's dialect took INT96 for a time on a clock, and gave an unsigned long 38 digits

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of Spark's dialect in 0.4.0
- **Test:** `NanosecondsTest`, the tests that begin with `toSpark`

## How it showed

Outside UTC, the days of INT96 from another writer were not Spark's. `coalesce(n, 1.5)` of an unsigned column was 2.

## Cause

Both dialects took a file's types from DuckDB's reading of it.

## Fix

A job in Spark's dialect infers Spark's types, at any depth. The binder, which was tried first, cannot: it does not know how a column is stored. An
instant is not moved to the zone that Hive names.
The first file decides, as in Spark: a tester (a model) showed that a later INT96 file shifted the times of all others.
That patch missed a later file that Spark itself had written, as another tester (a model) found. Now every file has Spark's types, and the first one's zone holds where they are merged.
