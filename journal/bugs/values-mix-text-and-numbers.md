# `INSERT … VALUES ('007'), (2)` stored 7 in Spark's dialect

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of connectors
- **Test:** `SparkScriptsTest`, with `spark/scripts.txt`

## How it showed

The column's values met as `BIGINT`, so the text lost its zeros. Spark refuses the statement, with ANSI mode or without.

## Cause

`VALUES` took the common type of a `UNION`. Spark's leaves out the promotion of strings.

## Fix

`SparkTypes.requireSameTexts` refuses such a column, within nested values too.
