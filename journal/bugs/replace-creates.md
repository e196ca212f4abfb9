# REPLACE TABLE created a misspelt table

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the manual
- **Test:** `SparkChangesTest.aDefinitionIsFollowed`

## How it showed
It succeeded for a table that did not exist.

## Cause
It was read as `CREATE OR REPLACE`.

## Fix
It fails, as in Spark.
