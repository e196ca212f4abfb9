# After a restore, a job committed the file of its earlier input

- **Harm:** lost data
- **Found by:** an independent tester (a model), commits
- **Test:** `IcebergFolderTest.aFileThatAnEarlierRunLeftIsNeitherTakenNorReplaced`

## How it showed

A restored job pinned a corrected input, and committed the old rows under the new statistics.

## Cause

A local name that was taken counted as another attempt's copy, whatever it held.

## Fix

`DataFolder` compares the bytes. If they differ, the file is named by its length and checksum instead. The old file
stays, unseen by readers. A digest in the folder's name was rejected: it changes the documented layout for every job.
