# On an empty night, `year(day + INTERVAL 1 DAY)` was refused

- **Harm:** unjust failure
- **Found by:** the author of the fix for guessed numbers. It shows without that fix too
- **Test:** `EmptyNightTest.aNightWithNoRowsChangesNothing` and `aFirstNightWithNoDatesMakesATableOfTimestamps`

## Cause

A column with no value starts as the keyword `NULL`, so the sum is an interval. Its `year` is refused as not supported, and `ValuelessColumns` tried other types only after a mismatch.
A new table refused the sum itself, for the same reason.

## Fix

Other types are tried after that refusal too, and an interval counts as a misfit for a new table. A tester (a model) found that the first version missed `CREATE TABLE AS` (`InferredTypesInScriptsTest.aStatementMakesATableOfAnEmptyDayPlusAnInterval`).

**Cost:** a query that uses what Daybreak lacks is bound several times before it is refused, if its table has such a column.
