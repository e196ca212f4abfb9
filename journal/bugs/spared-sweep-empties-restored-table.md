# A drop's sweep deleted the data files of a table that was copied back

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the part "catalogs"
- **Test:** `DroppedTablesTest.sparedFilesStayIfTheirTableIsCopiedBack`

## How it showed
A job was reading a warehouse's table at its drop. An operator copied the table back, and left the drop's mark. When the job ended, [the spared files](drop-fails-reader.md) were deleted.

## Cause
The sweep kept only what the current table names, and the mark hides the copy.

## Fix
It deletes nothing while the folder has a version of the dropped table. So a proxy's late copy of a commit keeps those files too. A copy that has no version yet cannot be seen: the spared files are there either way.
