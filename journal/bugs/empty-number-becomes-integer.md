# An empty column that is used as a number is an integer in a new table

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the fix for empty columns
- **Test:** `EmptyNightTest.anEmptyColumnThatIsUsedAsANumberTakesFractionsLater`

## How it showed

In DuckDB's dialect, `CREATE TABLE t AS SELECT v FROM f WHERE v IS NULL OR v > 0` made an integer of an empty column. A later `INSERT` stored 0.75 as 1. A job that appends it is refused.

## Cause

The column cannot be text, since it is compared with a number. DuckDB refuses the query for that reason.

## Fix

**Open.** No fix was written. A `DOUBLE` would print `coalesce(v, 0)` as `0.0` on an empty night, and would round large ids. The lead is to refuse only the creation of a table whose column's type is such a guess.
