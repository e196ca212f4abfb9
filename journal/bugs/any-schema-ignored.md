# A table that takes columns by name took them by position

- **Harm:** wrong answer
- **Found by:** the author of the fix, in a sweep of accepted properties
- **Test:** `SparkChangesTest.aDefinitionIsFollowed`

## How it showed
With `write.spark.accept-any-schema`, Spark matches an `INSERT` by name. Daybreak stored the values in other columns.

## Cause
The property was not read.

## Fix
In Spark's dialect such an `INSERT` is `BY NAME`.
