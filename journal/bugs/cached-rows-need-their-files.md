# A cached view fails once the files of its rows are gone

- **Harm:** unjust failure
- **Found by:** the author of [the fix](cached-view-keeps-no-rows.md)
- **Test:** `CachedRowsTest.theRowsOutliveTheirFile`

A cached view was computed again from its snapshots and files. Another job may expire that snapshot, make the table anew, change its columns, or replace a file.
And a session has room to name 10,000 plain files, beyond which any change of their table leaves them unknown.

The use then fails as `INPUT_CHANGED`. Before, it gave other rows than Spark in silence, by which a `DELETE` could lose some. [Storing the rows](../stored-rows.md) mended it.
