# A filter pushed through long sums overflowed the planner's stack

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `GuardsTest.aConditionGrowsNoDeeperThanAnExpressionMayBe`

## How it showed

A condition above 12 WITH queries, each of 82 additions, was an `INTERNAL_ERROR`.

## Cause

`Pushdown` limited an inlined condition to 1,000 calls, but not its depth. The binder allows 200.

## Fix

A condition also stops above a projection that would make it more than 200 deep.
