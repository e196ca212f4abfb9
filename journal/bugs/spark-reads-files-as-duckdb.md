# Spark's dialect read JSON and folders as DuckDB does

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), checking the manual and reports of 0.4.0
- **Test:** `FileMeaningsTest.sparksDialectKeepsJsonStringsAndOrdersKeysByName`, `sparksDialectReadsFoldersAsSparkDoes`, `test_dialects.py`

## How it showed

An `INSERT … SELECT *` from JSON filled other columns than in Spark, which orders keys by name. A string with an offset became an instant, and `month=01` was text.

## Cause

Inference did not know the job's dialect.

## Fix

The dialect goes with a table's options. A folder `name=NULL` is text for Spark and null for DuckDB, and either may have written it, so Spark's dialect refuses that column.
The first fix passed in one process and failed on a pool, where a script's tables were pinned from their definitions, without the dialect.
