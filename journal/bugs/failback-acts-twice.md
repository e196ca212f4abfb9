# Jobs acted twice when a moved state was restored at its first path

- **Harm:** doubled rows
- **Found by:** an independent tester (a model), the operator's tools
- **Test:** `FormerStatesTest`

## How it showed

A `state` in a bucket was moved while jobs waited, and they ran. The copy at the first path was then restored. A script inserted again into a rebuilt table, and files that had been taken away were published again. 0.4.0 gave `OUTCOME_UNKNOWN`.

## Cause

A [trail](../trails.md) beside the state follows it. So the one at the first path stayed whole and empty, and cleared the job.

## Fix

Such a trail's announcements also go beside each former state, and are swept there. A pool that has moved pays one more write for each.

A former place may be gone for good, as when a region is. So its silence is waited for only until it has lasted: about 30 s for listings and 7 s for writes, once until it answers in time again. After that a listing gets 2 s, and a write is sent but not awaited.
At first one answer of either kind ended the silence, and a write had 15 s. A tester's store that answered only listings then cost every keyed script 20 to 31 s, and a slow one cost each commit 4 s.
Before, every listing got 2 s and one try, so a slow store hid a key. A reading of the code gave that lead.

A place that is out of reach while the job runs [still clears it](restored-elsewhere-forgets-keys.md).
