# A view of plain files answers by its reader's dialect

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of users' answers
- **Test:** `ViewMeaningsTest.aViewReadsItsFilesInItsOwnDialect`, `aViewReadsItsFilesInItsOwnZone`

## How it showed

A view in DuckDB's dialect that compares `concat(year, '-', month)` with `'2026-01'` gave no rows to a job in Spark's, to which the folder `month=01` is a number.
A `UNION ALL` with a star of JSON swapped two columns, and a CSV time had another day in a session in Tokyo. The same holds the other way round.
0.4.0 gives one answer, since it read files alike in both dialects.

## Cause

A statement pins each table once, in its job's dialect and zone (`Environment.reading`, `SqlPlanning.asReadBy`, `QueryPlans.inZoneOf`). A definition's own govern only its SQL.

## Fix

None was built. Only [JSON's dates](new-view-is-read-as-old.md) are kept for a view of DuckDB's. Two ways were weighed:

| Way | What stands against it |
|---|---|
| Pin a table in the dialect of the definitions that read it, if they agree | A view's rows would change when its statement also names the table, or caches it. So an `INSERT` from the view and a `DELETE` against it could disagree within one script |
| Pin it once for each dialect and zone, under a further name | This is the right one. Both pins must have the same files, and cached views, which know a table by one name, must keep both. Declared types would have to be read at the pin, and no longer before it |

## What ended it

[One type for each column](../one-type-for-a-column.md): the second way, with the types that the view has recorded.
