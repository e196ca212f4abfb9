# A copy of a table rounded values to its guessed type

- **Harm:** wrong answer
- **Found by:** independent testers (models): the copy in a final review, and the date in users' answers
- **Test:** `InferredTypesInScriptsTest.aCopyKeepsTheGuess`, `soDoesOneOfAViewOfTheFile` and `noTimeOfDayIsDroppedForAGuessedDate`

## How it showed

A table from [an empty column](empty-number-becomes-integer.md) refused 0.75, but its copy by `LIKE` or `CREATE TABLE AS` stored 1.
And a table of `coalesce(closed, DATE '9999-12-31')` dropped the times of later nights.

## Cause

Only a number that came straight from a file was noted as a guess.

## Fix

One rule, in both dialects: a new column is a guess if its type would be another, had an empty column or an earlier guess held fractions or times of day. `LIKE` copies the note.

A second tester (a model) found two gaps in the first version. It passed over columns that were bound as text, of which Spark's `coalesce(x, 0)` is a number (`sparksDialectRoundsNothingToAGuess`).
And a plain copy lost the note if its query had `v & 1`, which no finer type takes. A value that such a query computes is still no guess.

**Cost:** a pinned table and a logged `CREATE TABLE` each have one more field, and such a statement is bound a few more times. In Spark's dialect, an `INSERT` that Spark would round fails there too.
