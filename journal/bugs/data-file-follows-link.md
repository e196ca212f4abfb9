# A worker wrote a table's data files through a link that was made after the check

- **Harm:** a closed right stays open
- **Found by:** a model, comparing two pages of the manual that disagreed about such races
- **Test:** `TeamsTest.aWorkerWritesNoDataFileThroughALinkThatIsMadeAfterTheCheck`

## How it showed

A team replaced `table/data/JOB` by a link after the leader had made that folder. The worker put the job's Parquet file in another team's folder.

## Cause

Single outputs and the leader's writes to tables go through a held descriptor whose real path is compared. Workers put data files by name.

## Fix

A worker's store holds the folder of every local put in the same way. The leader gives workers only real paths, so any link on the way is a later one.
`reference` shares the tasks' code and may follow any link, which is why this is a property of the store and not of the task.
