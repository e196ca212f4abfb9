# A struct within a list, a map or a struct was converted by position

- **Harm:** wrong stored data, and wrong answers
- **Found by:** an independent tester (a model)
- **Test:** the last lines of `nested.txt`, and `InferredTypesInScriptsTest.innerStructsAreStoredAndFoundByName`

## How it showed

In DuckDB's dialect, JSON's `[{"to_hub": …, "from_hub": …}]` was inserted into `STRUCT(from_hub VARCHAR, to_hub VARCHAR)[]` with the two swapped.
So were the values of `UPDATE`, `MERGE`, `UNION`, `||`, casts and comparisons. It took fields whose types agree by position. 0.4.0 and 0.5.0 have it.

## Cause

The dialect matched names at one level, and handed the rest to `NestedExprs.convert`. That skips the work if the bytes need no change, and compared only types to decide so.

## Fix

The shortcut also needs equal names at every inner level. Any other inner struct goes back to the dialect, so each dialect has one rule at all depths: DuckDB's by name, and Spark's by position.

**Cost:** where only inner names change, the value is rebuilt, and no longer just relabelled.
