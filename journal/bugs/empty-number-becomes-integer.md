# An empty column that is used as a number is an integer in a new table

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the fix for empty columns
- **Test:** `InferredTypesInScriptsTest.noValueIsRoundedToTheTypeOfAnEmptyColumn`

## How it showed

In DuckDB's dialect, `CREATE TABLE t AS SELECT v FROM f WHERE v IS NULL OR v > 0` made an integer of an empty column. A later `INSERT` stored 0.75 as 1. A job that appends it is refused.

## Cause

The column cannot be text, since it is compared with a number. DuckDB refuses the query for that reason.

## Fix

A new table lists, in `daybreak.guessed`, each column whose exact type would differ if the empty column had fractions. An `INSERT`, `UPDATE` or `MERGE` that would round a value there fails, as a job does, and says why.

These were weighed, and not built:

| Way | Why not |
|---|---|
| Guess `DOUBLE` | It rounds large ids, and a job that appends integers is refused |
| Refuse to create the table | A nightly `CREATE OR REPLACE` would fail on an empty night |

**Cost:** a table property, and a field in a logged plan. The table [must be made again](guessed-type-refuses-fraction.md) to take fractions. [Its copies](copy-forgets-guessed-type.md) were mended later. A table that 0.4.0 made, and another engine, know nothing of the guess.
