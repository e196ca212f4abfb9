# A write that read its own table swapped the values of two columns that had just swapped names

- **Harm:** wrong answer
- **Found by:** the author of the fix, following a failed compaction that an independent tester (a model) found
- **Test:** `RowChangesTest.aStatementComesAfterAChangeOfColumnsDuringItsPlanning`, `aJobThatOverwritesItsInputFailsIfNamesAreSwappedDuringItsPlanning`

## How it showed
If a column was added or dropped while `rewrite_data_files` or `INSERT OVERWRITE t SELECT * FROM t` was being planned, it failed.
If two columns swapped names, the compaction succeeded with their values swapped, and a job that overwrites its own input committed too.
0.3.0 has such jobs, and the same check at the commit, but was not run.

## Cause
A write looks at its table, and then pins its input. Values pass from one to the other by name, and the commit compared only ids and types.

## Fix
A statement is bound again unless the pinned table has the ids, names and types that it first saw (`TargetTable.requireSameColumns`).
A job may also read its table by another name, or read a copy with the same uuid. Only the commit tells those apart, so `TableRead` notes the difference for it.
Refusing every rename at the commit would be simpler, but would fail appends that never read the table.
