# A job that was shown as committing was then cancelled

- **Harm:** misleads
- **Found by:** an independent tester (a model), record
- **Test:** `OneJobsTroubleTest.aJobIsShownAsCommittingOnlyOnceNoOldDiskCanUndoThat`

## How it showed

All coordinators came back on empty disks, and the job was `running` again.

## Cause

The state was shown before the witness held it.

## Fix

It is shown afterwards.
