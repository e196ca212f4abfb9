# Coordinators that brought a lost state up to date could not bring back its plans

- **Harm:** never ends
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `RestoredJobTest.aJobWhoseListOfFilesWasLostWithTheStateCommitsAllTheSame`
- **Open:** for the plan of a job that is no statement (`aJobWhosePlanWasLostWithTheStateIsPlannedAgain`)

## How it showed
`state` was lost, and restored from a backup beside intact folders. A job of 4,000 files failed as `INTERNAL_ERROR`, and an append
that was committing ended as `OUTCOME_UNKNOWN`.

## Cause
Plans of over 64 KiB, and every list of a table's new files, are only in `state`. The log has their digests.

## Fix
A list is not written back, since its deletion is what stops a leader that wakes late. Instead the job waits 15 minutes for any request under way, asks the table as after a restore, and if that proves
no commit, drops its attempt and makes another. A statement that has lost its plan is bound again, as after an upgrade.

Any other job still fails with its plan: pinning again would read other inputs than it was accepted with, and its steps depend on the pool of their moment.

Two designs were worked out on paper, and neither was built:

- A list of up to 64 KiB could be logged, and each leader could store it under a name of its own epoch, and testify before it reads it. The cleanup would delete that copy too, so the fence holds.
  It adds a step to every table's commit, and leaves larger lists and all plans as they are.
- Every coordinator could keep each large plan on its own disk. That mends plans, but followers would have to fetch, store and delete them, and a local list is no fence.
