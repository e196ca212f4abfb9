# `NOT` of a column that held `x IN (subquery)` kept rows whose test was null

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of Spark's dialect in 0.4.0
- **Test:** `SparkChangesTest`, with `spark/rules.txt`

## How it showed

`SELECT … FROM (SELECT id IN (SELECT …) AS known …) WHERE NOT known` kept a null id, which neither Spark nor the standard does.

## Cause

Spark turns that null to false, but only after its optimizer has brought each `NOT` to the test. The binder did so at once.

## Fix

Such a flag has a negation of its own, which travels beside it as a hidden column (`Negations`).
