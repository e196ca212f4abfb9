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

**What is left** is a pool that may write to no such place, as with credentials for one prefix. It is stopped and started in one history. In the other it is copied, publishes, loses its output to a loader, and is put back. All that it may read is the same.
A setting could name a further place. It was not built, since whoever can grant that one can grant `.daybreak-trails`.
