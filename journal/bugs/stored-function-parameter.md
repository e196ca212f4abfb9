# A stored function could not name its parameter as `f.x`

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of Spark's dialect in 0.4.0
- **Test:** `SparkChangesTest`, with `spark/rules.txt`

## How it showed

`CREATE FUNCTION below(id …) … WHERE r.id < below.id` failed for an unknown column.

## Cause

Its body was checked under a name of Daybreak's own. The stored name, which was suspected, was not at fault.

## Fix

That name now ends in the function's.
