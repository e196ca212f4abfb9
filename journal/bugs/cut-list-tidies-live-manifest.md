# After a cut read of its list, the sweep deleted a job's live manifest

- **Harm:** lost data
- **Found by:** an independent tester (a model), commits
- **Test:** `TableCommitTest.aSweepThatReadsACutListDeletesNothing`

## How it showed

One reply ended early, and the table could no longer be read.

## Cause

The sweep deleted whatever the list did not name, and a cut list names nothing.

## Fix

The list is checked as in `short-manifest-drops-rows`, and the sweep deletes nothing if that fails.
