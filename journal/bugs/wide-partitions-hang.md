# A table of many wide partitions was written again for ever

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `LargeTablesTest.manyWideFilesAreDescribedInFewBytes`

## How it showed

400 partitions of 100 text columns. The worker could not encode its summary, was blamed, and ran the task again.

## Cause

A split's result had every column's bounds for every file, with no limit.

## Fix

Statistics are optional in a manifest. `SplitReports` gives a split its share of 4 MiB, and at least 4 KiB, and halves the columns that it describes until they fit. Later queries of such a table skip fewer files. Names and partitions cannot be left out, so over 16 MiB of them fail the job with a reason. `FileReport` is version 2, with a count of columns, and version 1 is still read.

Reports in the store would keep all statistics. But the leader would still hold them all to write manifests, and there would be more to delete.
