# In Spark's dialect, JSON's fields have another order than in a table of 0.4.0

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), who upgraded a warehouse from 0.4.0
- **Test:** `InferredTypesInScriptsTest.sparksOrderOfJsonFieldsSwapsNoneInSilence`, and `aTableOfTheFilesOrderHasItsStructs`, which is expected to fail
- **Open:** for a join by `USING`, and for a `CAST`, which the refusal of a `UNION` even advises. Functions were not tried, and the statements below are refused where 0.4.0 ran them

## How it showed

0.4.0 made a table of `{"leg": {"to": …, "fr": …}}`. After the upgrade the same `INSERT` swapped the two fields, and a `MERGE` on `leg` doubled the row. So did a view of 0.4.0 beside its own file.

## Cause

The fields are now in order of their names, as in Spark, and structs are matched by position.

## Fix

An assignment or a comparison is refused if it has such a struct in both orders (`JsonFieldOrder`). Matching by name would give 0.4.0's answer and not Spark's, so either may be meant.

**Cost:** a statement that Spark runs, with those fields swapped, is refused.
