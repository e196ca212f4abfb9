# A view of 0.4.0 gets the types that are now inferred for its files

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), with views that 0.4.0 had stored
- **Test:** `ViewMeaningsTest.anOldViewNeedsDeclaredFiles`

## How it showed

A view of a date in JSON no longer opened. Its text was not kept, so 36 views of one JSON file were stored with 0.4.0. Ten failed in the new code, such as `d + 1` and `unix_timestamp(ts)` in Spark's dialect.

## Cause

Such a view names a table of its user's job, whose types are inferred at each use. Several fixes changed what is inferred, to follow Spark and DuckDB.
The first guess, that the view is held to its recorded types, was wrong.

## Fix

The schema notes which JSON columns were dates or timestamps to 0.4.0, and an old definition casts them (`JsonTimes`). A later value that the type would change fails, as it does in a scan.

A cast was tried for times of day too. It dropped the offset of `08:00:00-05:00`, which 0.4.0 moved to UTC, so those stay text.
It was also tried for new views of DuckDB's in a job of Spark's, where it made dates of a column that has `""`, which is text in their own dialect.

A nested column is scanned in its old type, for that view alone. A shared exchange has the table's types, so such a scan takes no part in one.
Far dates such as `9999-12-31` were suspected, and pass.

Dates with the year last, irregular nested values, CSV, folders and the order of JSON's columns keep their new rules too. Declaring the columns gives the old types.

To mend them all, a statement would have to pin one table twice, once under 0.4.0's inference. Grants, cached views and comparisons all know a table by its one name, so that was not built.

**Costs.** A pinned table has one more field, and such a view parses its dates after the scan, or shares no exchange.

## What ended it

[One type for each column](../one-type-for-a-column.md): such a view is refused until it is created again, or its files are declared. The fix above is deleted.
