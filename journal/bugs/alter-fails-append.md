# An append failed beside a widening or a new partitioning

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model), of the part "manual"
- **Test:** `CatalogTablesTest.anAppendOutlivesAWideningAndANewPartitioning`

## How it showed
A job with `--append` waited for a slot during an `ALTER`, and failed as `OUTPUT_EXISTS`.

## Cause
A commit required the types and partitioning that it was planned for, and only a statement is planned again.

## Fix
Iceberg reads narrower files, and files of an earlier partitioning. So a job that only adds rows from elsewhere commits its files as they are, as if it had come first.

## Not chosen
Planning the job again: its late workers could write other bytes under the same names.
