# Overwriting partitions put back rows that CREATE OR REPLACE had removed

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `IcebergFolderTest.aTableThatIsEmptiedWithNoSnapshotIsNotFilledAgain`

## How it showed

Another engine left the table with no current snapshot while a job read and replaced a partition. The job succeeded.

## Cause

The library's checks walk the history from the current snapshot, and pass if there is none.

## Fix

`ReplacedRows` compares those partitions' live files in the base and in the current snapshot. It reads only the
manifests that differ.
