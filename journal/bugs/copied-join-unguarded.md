# Within a correlated subquery, a join's cast is unguarded in the copy that a lateral item makes

- **Harm:** never ends
- **Found by:** an independent tester (a model), of SQL, and `RandomSubqueriesTest` with more seeds
- **Test:** `GuardsTest.aRangeGuardsAJoinThatALateralItemCopies` and `aCorrelationGuardsLimitsThatALaterItemCopies`, and `aCorrelationGuardsALongChainOfLimits`

## How it showed

`(SELECT count(*) FROM e JOIN t ON CAST(body AS INT) = a, unnest([a, b]) WHERE e.k <= d.k)` fails on a row that no `d` asks for. Seed 4368 of the random queries, which has a lateral item and an `IN`, had another cause: rows that break ties were stored, and stored rows fail by themselves.

## Cause

The item needs a `Domain`, which copies the join. That copy lies below the correlation, so nothing tells which of its rows are asked for.

## Fix

`Laterals` tests a correlation by equality before such an item, and so in the copy too.

For other conditions the copy now drops its bad rows, and seeks no fault. It still counts as having lost rows, so the original's search is not joined to the item, where it would find no partner and turn an error into an answer.
The first try changed nothing: the copy's filters were made lenient, and its mark of a correlated subquery with them.

Rows that break ties, and that a correlation guards, are now copied instead of stored, up to 500 operators. A chain of five items with a `LIMIT` then answered, and one of six still failed.
Beyond that size copies multiply. Stored rows would have to give their faults as data, which was not built.

Since [marks reach into derived tables](derived-cast-unguarded.md), chains of 6, 8 and 12 items answer, and fail once the bad row is asked for. Both runs together took 3, 10 and 30 s on a loaded machine.
Why that helps was not traced, and longer chains were not tried.
