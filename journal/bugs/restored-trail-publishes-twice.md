# A trail that is put back with the state lets a job publish twice

- **Harm:** doubled rows
- **Found by:** the author of the fix
- **Test:** `RestoredJobTest.norIfTheWholeFolderOfTheStateWasPutBack`; `whole-folder-restore`, on real processes. `TrailKnownIssuesTest.anOutputIsNotPublishedAgainThoughItsTrailWasPutBack` is expected to fail
- **Open**

## How it showed

The whole folder of `up` was copied, its jobs published, a loader took the outputs, and the copy was put back. All nine outputs of the case were published again.

## Cause

With no warehouse outside that folder, the [trails](../trails.md) lay in it.

## Fix

They lie above the output: in its bucket, or on its disk outside that folder.

**What is left:**

- A pool whose write there is refused, as with credentials for one prefix, or by a 403 that passes. A tester suggests folders further down the bucket, which was not tried.
- A script that also changes a warehouse within the folder. With its trail outside, it reported a `CREATE TABLE` as done that the restore had undone, so its trail stays with the warehouse.
- A copy of the folder above, which takes a local output's trail back too. A restart, and a restore after the output was published and taken, then leave the same bytes.
