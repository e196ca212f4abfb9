# A job failed at once if only the leader had its disk

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to shared disks
- **Test:** `RemountTest.aFileThatTheLeaderSeesWaitsForTheWorkersDisks`

## How it showed

The disk was away from every worker for 3 s. A job failed as `INPUT_CHANGED`, though its file was unchanged.

## Cause

[The leader looked at its own mounts](brief-unmount-fails-jobs.md), not at the file, and tried the stage once more with no pause.

## Fix

It looks at the file that the worker names. While that is as it was pinned, the job waits with the reason, and the stage is tried again, at least every 5 s. A file that has gone still fails it.

So a job whose workers never get the disk waits until it is cancelled. The first fix did not look for a file of an Iceberg table's deletes, which still failed its job (`soDoesAFileOfDeletes`).
