# A worker that woke after a restore overwrote a committed data file

- **Harm:** lost data
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `IcebergTablesTest.aJobThatWaitedWritesEveryFileOnCondition`, `LateCopyTest.aJobThatMayGetAnotherInputReplacesNoFileAnywhere`

## How it showed
A worker was paused between its look at a data file's name and its put. The pool was restored, and the job, which had waited for another, pinned
a changed input and committed other bytes under that name. The worker woke and replaced the file, so the table was unreadable.

## Cause
Where ETags follow from the bytes, a data file was put with no condition, since every attempt has the same bytes. That holds only for one pinned input.

## Fix
A job that waits for others is the only kind that can pin twice, and it now puts every file on condition that it is absent. Its tasks say so, in a new field
of their message. On MinIO, a worker that freezes as it sends such a file holds the job up until the store drops that request. Names by the
input's digest would avoid that, but would differ from the reference run's.
