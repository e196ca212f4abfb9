# After a restore, a job that found its own object left its second upload open

- **Harm:** misleads
- **Found by:** an independent tester (a model), of the fixes to the leader
- **Test:** `RestoredJobTest.aJobThatFindsItsObjectLeavesNoSecondUpload`

## How it showed
A job had no upload at the backup, and succeeded after it. Restored, it uploaded its output again, found its own object, and succeeded.
The second upload stayed in the store, with all its parts.

## Cause
The sweep took a succeeded job's last upload for the one that had been completed.

## Fix
If the job is older than its generation, as every restored job is, the sweep aborts that upload too. That costs one call, and does nothing to one that was completed.
