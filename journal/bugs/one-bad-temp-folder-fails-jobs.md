# One worker with a bad temporary folder failed Parquet jobs for good

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `PassingFaultsTest.nodesWithNoTemporaryFolderReadAndWriteZstd`

## How it showed
Jobs failed as `NOT_SUPPORTED`, also after the folder was mended.

## Cause
zstd is unpacked there as its class is initialised. The failure was charged to the job, and the class stayed broken.

## Fix
zstd is loaded before its classes are touched: as the node starts, from the temporary folder or else the node's own, and again at
each use until that works. A failure is the node's, so the task goes to another.
