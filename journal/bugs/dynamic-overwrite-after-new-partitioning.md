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
The tests' rows follow from that rule.

The first try lost rows, as its test showed: what is left of a small file joins the new rows, and so its partitions were overwritten too. Such a file is now always copied.

While such files are left, it stores its rows before writing them and reads those files' partition columns, also where no row matches. That was not timed.
A compaction before the overwrite would avoid that, but rewrites the whole table for one day's rows, and gives a statement two commits. A job's `--overwrite-partitions` is still refused.

## Spark keeps those rows
An independent tester (a model), of the part "user", suspected a loss: after `DROP PARTITION FIELD`, the overwrite removed rows that Spark keeps. It is the rule above, and no bug.
Spark 4.1 with Iceberg replaces only files of the current partitioning, so a day that is loaded again has both its old and its new rows.
With rows 1 and 3 in `p = 0`, and 2 and 4 elsewhere, an overwrite of `p = 0` with 9 left 1, 2, 3, 4 and 9 there, after an added, a dropped or a replaced field, in formats 1 and 2.
Daybreak leaves 2, 4 and 9. Once the last field is dropped, both leave only 9. The manual had said that Spark fails here, and now lists the difference.
