# A subquery read an outer table's column in place of its own struct's field

- **Harm:** wrong answer
- **Found by:** independent testers (models), of Spark's dialect and of nested values in 0.4.0
- **Test:** `SparkChangesTest` with `spark/rules.txt`, and `NestedValuesTest`

## How it showed

In `FROM t s WHERE EXISTS (FROM unnest(stops) u(s) WHERE s.hub = 'OSL')`, `s.hub` was the outer column, in both dialects.

## Cause

Every scope was searched for a table before any was searched for a struct.

## Fix

`Scope.withFields` tries both in each scope, innermost first.
A first version let any nested column hide the table, even a list of numbers, as a tester (a model) found. It must have the field.
