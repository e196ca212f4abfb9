# A derived table's cast fails on a row that no outer row asks for

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of the fixes of queries
- **Test:** `AcceptedClausesTest.aDerivedTablesCastSparesRowsThatNobodyAsksFor`

## How it showed

In a correlated subquery, a cast in the `WHERE` of a derived table failed on any bad row. The manual promises otherwise. DuckDB fails too.

## Cause

`QuietRows.withJoinsMarked` marks what lies below a correlation, and stops at a derived table. That then counts as a subquery which reads no outer row, and fails by itself.

## Fix

**Open.** Marking was extended through every filter, projection, union, aggregate and window. That passed this test, and five shapes under a count, `EXISTS` and `IN`, each of which still failed once the bad row was asked for.
Of 400 random queries with such tables, none gave a wrong answer. Seven failed needlessly before windows were followed, and one after: a window over the cast, joined `ON true`, in a `NOT EXISTS` that no row reached.

It was not kept, for lack of time to check it. It can add a scan to every correlated subquery whose derived table has a cast in a filter, and neither that cost nor the TPC plans were looked at.
