# A JSON time with nanoseconds does not equal its stored copy

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of users' answers
- **Test:** `InferredTypesInScriptsTest.aMergeOnAJsonTimeWithNanosecondsFindsItsRow`

A column of `"2026-01-14T23:10:00.123456789Z"` is inferred with its nanoseconds. An `INSERT` into a `TIMESTAMP` drops them, and a comparison keeps them, so a repeated `MERGE` on that time doubles the row. 0.4.0 does so too.
DuckDB has text there, which it casts to the table's type for both.

No fix was written. Either rule that it could change is in the manual: that comparisons keep nanoseconds, and that a cast drops them.

## What ended it

[One type for each column](../one-type-for-a-column.md): microseconds are inferred, and nanoseconds are declared.
