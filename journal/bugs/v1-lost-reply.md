# In format 1, a lost reply and an expiry committed rows twice, or deleted live files

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `CatalogCommitTest.aCommitWhoseSnapshotHasExpiredIsFoundByItsFiles`

## How it showed

A commit's reply was lost, and another engine committed and expired the job's snapshot. An append was committed again.
An overwrite failed, and its live files were deleted.

## Cause

Expiry was detected by counting sequence numbers, which are all 0 in format 1.

## Fix

`JobTrace` also requires an unbroken chain of parents back to the base. If the history has a gap, the live files are
searched for the job's: found means committed, so such a job now succeeds in format 2 as well. That reads every
manifest, but only after an expiry during the job.
