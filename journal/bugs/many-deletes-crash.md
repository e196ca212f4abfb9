# Delete files multiplied the plan beyond the heap

- **Harm:** pool down
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `IcebergLimitsTest.deleteFilesCountForEachDataFileThatTheyApplyTo`

## How it showed

Two jobs read a table of 7,000 data files and 1,500 delete files that applied to all.

## Cause

The plan names each delete file for each data file, and was encoded before its size was judged.

## Fix

Each pair counts against the job's lease of `HeapBudget` as it arrives, at four times its size in the plan. Naming each delete
file once would change stored plans.
