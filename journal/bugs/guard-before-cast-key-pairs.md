# A subquery's guard pairs all rows when a cast filter comes before a cast key

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to joins
- **Test:** `JoinKeysTest.aCastAndASubqueryBeforeTheKeyDoNotPairAllRows`

## How it showed

A join of 1,000,000 rows with 100,000 had a filter with a cast, a correlated subquery with a cast, and then a key
with a cast. It was still running after 20 s. 0.2.0 answers in 1 s, so this is a regression. With the key written
first it takes 2.5 s. Plans also pair all rows with an `unnest`, and with the key between two subqueries; the test
covers neither.

## Cause

The guard from `OuterRows.values` is the distinct rows of the filter over a cross join, since the key waits for the
conditions before it. `UnreadSides.isOnlyTested` refuses a filter that may reject a value, though it reads one side.

## Fix

A copy of the outer rows tests its one-table conditions in their lenient form, so each goes to its table and
`UnreadSides` drops the other. The rows themselves still fail on a bad value. Moving the strict filter to its table
was rejected: it would fail on rows that the key drops.

Where the guard reads both tables, `OuterRows` joins them by the key first, as a union of the rows that meet it and
the rows whose key is bad. Only those are paired with all others, and the key is tested again after its guards.
Each such key doubles the tree, so this is done for up to four. A `LIMIT` or a window is stored alone, and no longer
with the cross join above it. `JoinOrder.lacksKey` also sees a key below a later subquery's join.

About 6,800 random queries were compared with DuckDB and 0.2.0. `lateral-cast-hides-late-key` has what still pairs.
