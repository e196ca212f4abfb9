# A compaction failed a job that overwrites, though no row had changed

- **Harm:** never ends
- **Found by:** an independent tester (a model), stores
- **Test:** `IcebergFolderTest.aCompactionIsNoConflict`, `aCompactionIsNoConflictForAWholeOverwrite`, `aRollbackIsAConflictOnlyIfItChangesTheJobsRows`

## How it showed
`--overwrite-partitions` failed as `OUTPUT_EXISTS` if another engine compacted its partition meanwhile, or rolled back an append to another. `--overwrite` failed after any snapshot.

## Cause
Both the comparison of live files and the library's own check take a file that is replaced for rows that have changed.

## Fix
`ReplacedRows` walks back to the job's base, for both modes. A snapshot whose operation is `replace` keeps the rows, as the specification says. Any other must
leave the files of those rows as they were. The library's check is no longer used. A gap of expired snapshots that may hide a change is still a conflict.
