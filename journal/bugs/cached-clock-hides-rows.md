# A cached view's clock hid rows that its script had written

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the fixes to scripts
- **Test:** `SparkChangesTest` with `spark/caches.txt`, `ViewMeaningsTest`, `test_a_cached_view_gets_a_new_clock_once_a_write_has_succeeded`

## How it showed
After `CACHE TABLE due AS … WHERE ts <= now()`, an `INSERT` of the same script stayed out of `due`.
A view that was read both directly and through a cached one had the cache's time in both places (`clock-stands-beside-cached-view`). 0.4.0 was right in the first.

## Cause
Once each statement had its own clock, a cached view kept that of its `CACHE` for good. Undoing that is no fix: "insert the batch, then delete older rows" would empty a table.
And each view was bound once for a statement, so it could have only one time.

## Fix
28 acts between two reads of a cached view were run on Spark 4.1, in its own catalog and in Iceberg's. A write to a table below the view, even of no rows, a `REFRESH` or a repair caches it again.
A drop or replacement below it, or `UNCACHE` of a table, ends the cache. `CachedViews` does the same, also for a stored view. `ClockedView` binds a view that reads the clock once for each time that is needed.

A write's turn logs the change as due, and it is made once the statement has succeeded. Two simpler ways were rejected on paper, since each lets a `DELETE` take rows that were not copied.
Moving the clock at the turn gives a retry the later time. Moving it whenever the table's snapshot differs follows other sessions' writes too.

A [later fix](cached-view-keeps-no-rows.md) keeps the rows. A change of columns ends the cache: Spark 4.1.4 then reads the clock at each use, with Iceberg's catalog too.Spark takes a cache of `SELECT * FROM v` for one of `v` too, and Daybreak does not.
It costs `CACHE TABLE` a look at the catalog, and a session with a cached view one more parse of each write.

A tester (a model) lost rows through the first version, which also watched the tables of an expression's subquery: cache `(SELECT max(ts) FROM archive), now()`, copy up to that time, delete up to it.
Spark's own catalog does not look there. With Iceberg's, by that tester's run, it does and loses the rows too. Daybreak follows the first.

The next tester (a model) lost rows in the same way through `LATERAL`, which Spark also holds as an expression. It now counts as one: `SessionAnswersTest`.
