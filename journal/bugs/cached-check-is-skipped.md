# A check in `CACHE TABLE` never ran

- **Harm:** lost data
- **Found by:** an independent tester (a model)
- **Test:** `CachedRowsTest.aCheckInAnyColumnStopsTheScript`, `SparkScriptsTest.anEagerCacheRunsItsChecksInAJobWithAnOutput`

Spark computes every column of a `CACHE TABLE` at once, so `raise_error` or `assert_true` in it stops the script. Daybreak only named the query. A column that nothing read was never computed,
and the script went on to overwrite or empty its target. The parser refused just the name `assert_true` in the statement's own text.

A script now [stores the rows](../stored-rows.md), all columns of them. A job with an output is one query, which counts the view's whole rows beside its own work (`EagerCaches`).

**Cost:** columns that nothing reads are computed, as in Spark.
