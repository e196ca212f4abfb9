# After a pool's whole folder was put back, an append could be committed twice

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), as a lead that the author of the fix confirmed
- **Test:** `TableGenerationsTest.copiesThatStartAloneMayHaveComeBackWithTheState`

## How it showed
An append was unfinished when the folder was copied, and then succeeded. Its rows were rewritten and its snapshot expired. Once the copy was put back, against
the manual's advice, the job added its rows again.

## Cause
A commit always looks for the job's id in the table's snapshots, but an expiry takes that away. Only a job that may have been restored is stopped by a gap in the
history, and a put-back folder [looked like a restart](folder-restore-fails-published.md).

## Fix
At each start a coordinator notes a file's [time of birth](chown-taken-for-restore.md), which no copy of files can keep. If it differs, and no other member runs, the coordinator notes in
`state` that every job so far may have been restored. It costs an election one more read of the store, and a folder that was only moved to another disk
while all coordinators were stopped counts as a restore.

[An image of a whole disk](restored-image-appends-twice.md) keeps that time, and still needs the manual's restore. Not built: to doubt every gap after a restart, which would fail ordinary jobs on tables with
frequent expiries; a list of jobs in the table's properties, which has no bound.
