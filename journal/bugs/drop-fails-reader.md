# `DROP TABLE` failed the jobs that had pinned the table

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model), of the manual
- **Test:** `DroppedTablesTest.aPinnedFileStaysUntilItsReaderHasEnded`

## How it showed
A job waited for a slot while its input was dropped and made again in a warehouse. It failed as `INPUT_CHANGED`.

## Cause
The drop deleted every file at once. Only an expiry asked what unfinished jobs need.

## Fix
The drop asks too, once its tombstone is there. It lists the pinned files in `metadata/spared-DIGITS`, and deletes the rest. The script's sweeps delete those once no job has one, and never one that a newer table names.
So a drop now waits for plans that are being made, and reads those of unfinished jobs. It does not know other pools' jobs.

| Option | Why not |
|---|---|
| The drop waits for the readers | A reader may be queued behind the script that drops |
| Keep the tombstone until then | Hadoop's catalog would take it for a table |
