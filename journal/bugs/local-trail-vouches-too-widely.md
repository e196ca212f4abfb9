# A local trail vouched for what did not go back with it

- **Harm:** lost data
- **Found by:** the author of the fix, from a tester's leads
- **Test:** `LocalCatalogTrailTest`, `VouchingTest.aFolderDoesNotVouchForAnotherDiskWithinIt`

## How it showed

One folder held a pool and a REST catalog's root, and was put back. On real processes, a restored script then dropped a newer table whose `LOCATION` was in a bucket.
In a test, a script's [trail](../trails.md) vouched for its second output, on a disk that was mounted within the trail's folder.

## Cause

A place vouched for all that its path or its catalog spans, though a copy of the folder has neither another disk nor a REST catalog's names.

## Fix

An output on another disk gets a copy of the trail there. With a local trail and a REST catalog, a name whose table lies outside the trail's folder needs its own proof, as in 0.4.0. So does a `CASCADE` over such a table.
That costs a look at each name after a stop of all coordinators, and such a script can be [doubted after a restart](local-restart-doubts-job.md): always for a `CASCADE`, and otherwise after 100 commits or a new table. To trust no local root at all would doubt every script there.

A disk that is mounted within a warehouse still counts as part of it, and a REST catalog's views and empty schemas as part of its root.

A third lead did no harm: a trail within a folder of outputs, where narrow rights put it. Reads of that folder by eight paths and globs passed over it, and a directory and a table were written there. A reader that deletes it leaves the job with no trail.
