# A derived table's cast fails on a row that no outer row asks for

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of the fixes of queries
- **Test:** `AcceptedClausesTest.aDerivedTablesCastSparesRowsThatNobodyAsksFor`

## How it showed

In a correlated subquery, a cast in the `WHERE` of a derived table failed on any bad row. The manual promises otherwise. DuckDB fails too.

## Fix

**Open.** None has been tried, and the cause has not been traced.
