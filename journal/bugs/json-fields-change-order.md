# In Spark's dialect, JSON's fields have another order than in a table of 0.4.0

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), who upgraded a warehouse from 0.4.0
- **Test:** `InferredTypesInScriptsTest.sparksOrderOfJsonFieldsSwapsNoneInSilence`

## How it showed

0.4.0 made a table of `{"leg": {"to": …, "fr": …}}`. After the upgrade the same `INSERT` swapped the two fields, and a `MERGE` on `leg` doubled the row. So did a view of 0.4.0 beside its own file.

## Cause

The fields are now in order of their names, as in Spark, and structs are matched by position.

## Fix

Any conversion of such a struct into the other order is refused (`JsonFieldOrder`). The first fix asked only in assignments and comparisons, and missed `USING` and `CAST`. Now `SparkCasts` asks, which every conversion passes. Matching by name would give 0.4.0's answer and not Spark's, so either may be meant.

**Cost:** a statement that Spark runs, with those fields swapped, is refused.
