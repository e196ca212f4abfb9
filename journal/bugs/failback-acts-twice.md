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

A former place may be gone for good, as when a region is. So its silence is waited for only until it has lasted: at most about 30 s, once for each leader's process. After that a listing gets 2 s, and a write is sent but not awaited.
Before, every listing got 2 s and one try, so a slow store hid a key. A reading of the code gave that lead.

A place that is out of reach while the job runs [still clears it](restored-elsewhere-forgets-keys.md).
