# A dynamic overwrite with a LIMIT emptied the wrong partitions

- **Harm:** lost data, in no release
- **Found by:** an independent tester (a model), of the part "tables"
- **Test:** `RepartitionedTablesTest`

## How it showed
After `ADD PARTITION FIELD p`, `INSERT OVERWRITE t SELECT v, p FROM src LIMIT 5` succeeded. It emptied five partitions that got no row, and left the old rows in the five that did.

## Cause
The [fix for older files](dynamic-overwrite-after-new-partitioning.md) bound the query twice: once for the rows, and once for their partitions.
It wrongly took two copies of a query to give the same rows. But ties break on the columns that a copy uses, and the second used only `p`. `OFFSET` and `row_number` differed likewise.

## Fix
The rows are computed once, and both uses read them, as in a `MERGE`. While a table has files of an older partitioning, an overwrite's rows are thus stored before they are written. That was not timed.
