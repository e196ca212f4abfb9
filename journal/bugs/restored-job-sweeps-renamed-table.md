# After a restore, a job deleted a renamed table's files, or committed a second time

- **Harm:** lost data
- **Found by:** an independent reader (a model), of every success and deletion
- **Test:** `RestoredCatalogJobsTest`

## How it showed
A pool was backed up while appends to a catalog's tables were unfinished. They succeeded, the tables were used, and the pool was restored.
Where a table had been renamed, and its name taken or the job's snapshot expired, the job failed and its sweep deleted files that the table named.
Where the rows had been rewritten and the snapshot had expired, the job added them again. A new table that had been renamed was made again.

## Cause
A job had doubt only if the log held a decision to commit, and a backup may be older than that. With no doubt, it looked for no renamed
table, and took a history with a gap for one without its commit.

## Fix
A restore always begins a generation, and a plain change of leader never does. So a job to a table that is older than its generation
now starts in doubt. It succeeds if it finds its snapshot or files, also in a renamed table, and commits if the history is whole. Otherwise it
ends as `OUTCOME_UNKNOWN`. One that waited for other jobs pins its table late, perhaps after its own commit, so its history must be whole from
its submission on. The sweep of such a job looks through the catalog before it deletes, even if another table has the name.

Nothing tells a restore from another new generation, which follows a lost disk or a change of members. A job that spans one of those, and whose
table is also dropped, or loses a snapshot made while the job was unfinished, now ends as `OUTCOME_UNKNOWN` too. While the store refuses it a look at its table, it waits.

Two ideas were rejected. Doubt for every inherited job would reach plain failovers. The job's manifests are no sure sign: they expire, and a lost race leaves some too.

A table that the job created, and of which nothing can be found any more, is still made again. So is an object that has been taken away.
