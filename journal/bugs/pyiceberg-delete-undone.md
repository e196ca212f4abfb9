# Overwriting partitions put back rows that pyiceberg had deleted

- **Harm:** lost data
- **Found by:** an independent tester (a model), connectors
- **Test:** `IcebergFolderTest.aDeleteThatTheHistoryDoesNotShowIsNotUndone`

## How it showed

pyiceberg deleted a partition's rows by a filter on another column while a job read and replaced it. The job succeeded.

## Cause

The library looks for deleted entries that have the deleting snapshot's id. pyiceberg gives them another.

## Fix

The comparison of live files in `ReplacedRows`. If the base has expired, it starts from the base's successor, and
takes every deleted entry in that one's manifests, whatever its id.
