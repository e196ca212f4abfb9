# A file that is imported after a list or struct was renamed is refused

- **Harm:** a job fails for no fault of its own
- **Found by:** an independent tester (a model), trying the last fixes
- **Test:** `OddTablesTest.aLaterImportIsReadIfTheRenamedColumnIsAList`

## How it showed

A list or struct `kg` was renamed to `v1`, and a `BIGINT` was added as `kg`. Then pyiceberg's `add_files` imported a file with `id` and `kg`.
`SELECT id, kg` failed as `BAD_DATA` in all six such tables, though the manifest counts values of the new `kg`. 0.2.0 answers rightly. After the rename of a column of eight other types, the file is read.

## Cause

[The refusal of a reused name](imported-rename-then-add.md) is lifted by `noteRenamedAreAbsent`, which marks the renamed column as null in a later file.
It looks only at the measured columns, and those leave out the types that no query can use.

## Fix
[The manifest entry decides](../imported-files.md). A count of a leaf stands for the columns that enclose it.
