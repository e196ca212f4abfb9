# A dynamic overwrite was refused after a change of partitioning

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model), of the part "promise-check"
- **Test:** `RepartitionedTablesTest`

## How it showed
After `ADD PARTITION FIELD`, a dynamic `INSERT OVERWRITE` said "Rewrite them first", though the manual says that it rewrites such files.

## Cause
It could only drop whole files of the current partitioning.

## Fix
It also removes those rows of older files whose partition gets a new row, by a semi-join with its own query, as a `DELETE` would. One commit has both.
The tests' rows follow from that rule, and were not compared with Spark's.

The first try lost rows, as its test showed: what is left of a small file joins the new rows, and so its partitions were overwritten too. Such a file is now always copied.

While such files are left, it stores its rows before writing them and reads those files' partition columns, also where no row matches. That was not timed.
A compaction before the overwrite would avoid that, but rewrites the whole table for one day's rows, and gives a statement two commits. A job's `--overwrite-partitions` is still refused.
