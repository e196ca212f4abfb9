# A deposed leader aborted its successor's upload

- **Harm:** never ends
- **Found by:** an independent tester (a model), record
- **Test:** `UnloggedUploadsTest.anUploadWhoseEntryMayBeCommittedIsNotAborted`

## How it showed

A leader was paused as it logged an upload, and woke while the next was completing it. The job ended as `OUTCOME_UNKNOWN`.

## Cause

It aborted every upload whose entry it had not seen committed.

## Fix

An upload is either offered to Raft or aborted, never both. One whose entry is lost stays open until the job's sweep.
