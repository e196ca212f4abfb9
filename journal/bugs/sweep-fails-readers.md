# One kill during a local write failed the jobs that came after

- **Harm:** never ends
- **Found by:** an independent tester (a model), connectors
- **Test:** `TableCommitTest.aKilledWorkersSecondNameForAFileChangesNothingAfterTheCommit`

## How it showed

Readers of a new table failed as `INPUT_CHANGED`.

## Cause

The worker died between linking a file and removing its temporary name. The sweep removed that later, which moved the
change time that readers had pinned.

## Fix

Such names are removed before the commit.
