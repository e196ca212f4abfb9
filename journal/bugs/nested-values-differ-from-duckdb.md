# A field's name hid a column in `ORDER BY`, and three functions of nested values differed from DuckDB's

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of files and nested values in 0.4.0
- **Test:** `NestedValuesTest`

## How it showed

`SELECT origin.kg … ORDER BY kg` sorted by the field. `median` put inner nulls first. `list_select(l, [-1])` and `list_intersect(l, NULL)` gave other
lists.

## Cause

A field's implied name counted as an alias, and quantiles sorted by the stored form. The two functions had no case with those arguments.

## Fix

Only a written alias hides a column, quantiles use the key of `ORDER BY`, and the functions follow DuckDB.
