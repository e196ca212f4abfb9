# A dropped table that is copied back stays hidden

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model), of the part "operator"
- **Test:** `DroppedTablesTest.aReaderIsToldWhatHidesATableThatIsCopiedBack`, and `aTableThatIsCopiedBackOverItsMarkIsThere`, which is expected to fail
- **Open:** a reader is now told the cause and the cure, but the table is still hidden

## How it shows
A warehouse's table is dropped by mistake, and a backup is copied over its folder. A query said that there was no such table, and to create it.
`CREATE TABLE IF NOT EXISTS` makes an empty one there. 0.4.0 did the same.

## Cause
The drop's mark rules out every version with that table's UUID, so that a commit which lands late revives nothing.

## What was done
A query that finds no table, but such versions, says to delete the mark. The manual has that step too. It costs one more listing when a query names a missing table.

| Not built | Why |
|---|---|
| Take the versions for a table if their files are there | A late commit puts [the same bytes at the same key](stray-version-stays.md), and a drop spares the files that a job still reads |
| Refuse to create a table over such versions | One late commit would then block the name until an operator came |
