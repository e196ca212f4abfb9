# In DuckDB's dialect, a list of Spark's counted from 1 once it had a name

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of files and nested values in 0.4.0
- **Test:** `ForeignFormsTest`

## How it showed

`sort_array(collect_list(x))[1]` was the second item, but the first through an alias. `array(array(1, 2), array(3, 4))[1][1]` was 3, which no engine
gives.

## Cause

The rule looked only at the syntax before the subscript.

## Fix

The mark travels with the value (`SparkLists`).
A first version marked a whole struct, so DuckDB's own list in it counted from 0, as a tester (a model) found. The mark is now followed by fields and items.
