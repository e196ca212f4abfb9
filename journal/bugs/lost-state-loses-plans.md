# Coordinators that brought a lost state up to date could not bring back its plans

- **Harm:** never ends
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `RestoredJobTest.aJobWhoseListOfFilesWasLostWithTheStateCommitsAllTheSame` and `aJobWhosePlanWasLostWithTheStateIsPlannedAgain`
- **Open:** if the job's tables have changed, or it was committing to one (the two tests after that, expected to fail)

## How it showed
`state` was lost, and restored from a backup beside intact folders. A job of 4,000 files failed as `INTERNAL_ERROR`, and an append
that was committing ended as `OUTCOME_UNKNOWN`.

## Cause
Plans of over 64 KiB, and every list of a table's new files, are only in `state`. The log has their digests.

## Fix
A list is not written back, since its deletion is what stops a leader that wakes late. Instead the job waits 15 minutes for any request under way, asks the table as after a restore, and if that proves
no commit, drops its attempt and makes another. A statement that has lost its plan is bound again, as after an upgrade.

Any other job is pinned and planned again. If that gives the digest that the log has, it is the same plan, and the job starts over with no steps and a new upload, since steps depend on the pool of their moment.
On real processes, three jobs of 1,600 files each then gave the right rows: to an object, an old table and a new one.

If the digest differs, the job fails as `INPUT_CHANGED`, also if only the table that it writes has had a commit. If it was committing to a table, it ends as `OUTCOME_UNKNOWN`.
Both need the version of that table from the lost plan. Logging that with the digest was not tried. A query that returns rows fails too, since the log lacks its session.

Two designs were worked out on paper, and neither was built:

- A list of up to 64 KiB could be logged, and each leader could store it under a name of its own epoch, and testify before it reads it. The cleanup would delete that copy too, so the fence holds.
  It adds a step to every table's commit, and leaves larger lists and all plans as they are.
- Every coordinator could keep each large plan on its own disk. That mends plans, but followers would have to fetch, store and delete them, and a local list is no fence.
