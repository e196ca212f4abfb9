# A dynamic overwrite kept rows once the last partition field was dropped

- **Harm:** a wrong answer, in no release
- **Found by:** an independent tester (a model), of the part "tables"
- **Test:** `RepartitionedTablesTest`

## How it showed
In format 1, after `DROP PARTITION FIELD` of the only field, a dynamic `INSERT OVERWRITE` left the rows that had been inserted since.

## Cause
Format 1 keeps a dropped field as a void one. If all are void, the library gives a new file an empty partition, and then finds that no manifest can list it.
The [fix for older files](dynamic-overwrite-after-new-partitioning.md) chose the files to remove by that test.

## Fix
An overwrite of a table with no real partition field concerns all rows, both for what it removes and for what it conflicts with.
