# After a restore, a job could still add its rows twice

- **Harm:** wrong answer
- **Found by:** the author of an earlier fix, by reading
- **Test:** `RestoredCatalogJobsTest.aNewTableThatHasLostEveryFileOfTheJobsIsNotMadeAgain`, `aClockThatIsBehindHidesNoGapInTheHistory`, `aGapFromBeforeTheJobLeavesNoDoubtWhateverTheClocksSay`

## How it showed
A job succeeded after a backup, its rows were rewritten, its snapshot expired, and the pool was restored. If it had created the table, which had then been
renamed, it made it again. If it had waited for another job, and the rewriter's clock was behind, it appended again.

## Cause
A renamed table was sought only while the job's own manifests were there, and was known only by the job's snapshot or files. For a job that pins its table
late, the history had to be whole from the time of its submission, by the stamps of the snapshots.

## Fix
A new table has the property `daybreak.created-by`, which no expiry removes, and any file in `metadata/` starts the search. A job that waits for others
logs its table's version when it is submitted, and the history must be whole from that version on. That costs such a submission one look at the table, and
adds an optional field to its record. If the look fails, [the job is refused](unread-table-taken-for-none.md). If the record is older, all of the history must be there.
