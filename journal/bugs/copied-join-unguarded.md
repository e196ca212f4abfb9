# Within a correlated subquery, a join's cast is unguarded in the copy that a lateral item makes

- **Harm:** never ends
- **Found by:** an independent tester (a model), of SQL, and `RandomSubqueriesTest` with more seeds
- **Test:** `GuardsTest.aRangeGuardsAJoinThatALateralItemCopies`, expected to fail
- **Open:** a correlation by equality was mended

## How it showed

`(SELECT count(*) FROM e JOIN t ON CAST(body AS INT) = a, unnest([a, b]) WHERE e.k <= d.k)` fails on a row that no `d` asks for. Seed 4368 of the random queries, which has a lateral item and an `IN`, is probably the same.

## Cause

The item needs a `Domain`, which copies the join. That copy lies below the correlation, so nothing tells which of its rows are asked for.

## Fix

`Laterals` now tests a correlation by equality before such an item, and so in the copy too. Other conditions are still tested after it.
Letting the copy drop its bad rows was rejected: the search for the join's fault is joined to the item, would find no partner there, and would turn an error into an answer.
