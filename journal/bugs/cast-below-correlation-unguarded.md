# A cast in the `ON` of a correlated subquery failed on rows that no outer row asks for

- **Harm:** never ends
- **Found by:** `RandomSubqueriesTest`, in one of 3,500 queries, and an independent tester (a model), of SQL
- **Test:** `GuardsTest.noCastFailsOnARowThatIsRemovedBeforeIt`, and that test, which now writes such an `ON`

## How it showed

`(SELECT count(*) FROM e JOIN t ON CAST(e.body AS INT) = t.a WHERE e.k = d.k)` failed on a row whose `k` no `d` has. So did a cast before a correlation that follows a subquery, and one in a lateral item within the subquery.
Before subqueries gave faults, another cast in the select list hid this, since its guard was pushed below the join.

## Cause

The join lies below the correlation, and reads no outer row. It could not be told from an uncorrelated subquery, which is computed whole.

## Fix

`Relation` marks the joins, filters and lateral items that may fail when it meets a condition that reads the outer row, and `QuietRows` takes them in. Each then costs a search for its faults.
Taking in every uncorrelated part was rejected: `x IN (SELECT … WHERE f(y))` would lose its semi join.
