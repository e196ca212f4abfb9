# A write undid a rollback to the snapshot that it had first seen

- **Harm:** lost data
- **Found by:** the author of the statements' commit, who noted it as a limit; an independent reader (a model) then showed the loss
- **Test:** `RowChangesTest.aStatementThatHasReadARolledBackSnapshotComesAfterTheRollback`, and the two tests after it

## How it showed
A job looked at its table and saw snapshot A. Another writer made B current, and the job pinned B's files. The table was then set back to A, and the job committed.
A `MERGE` doubled a key, an overwrite lost a row, a `DELETE` left rows, and a compaction kept a deletion that had been undone. No order of the writes gives those tables.
B may be older than A, if a rollback is itself undone. A job with `--overwrite` that read its own table had the same fault.

## Cause
The commit compared the table with A, and allowed for a read of any snapshot between A and the current one. B was on no such line.

## Fix
A pin says which snapshot it read. If that is of the job's own table and is not A, the commit checks it as it checks A, and a compaction is validated from it.
Time travel, an old metadata file and a copy of the table are other inputs, so a table can still be restored from them.

| Option | Why not |
|---|---|
| Read the table's log of snapshots, or its sequence numbers | An expiry cuts the log, and a rollback takes no number |
| Run again whenever the pin differs from the look | Statements on different partitions would use up each other's tries |

If the job read A itself, a change that is rolled back before the commit does no harm: the job comes after both.
