# A chain of steps that each have a cast in a subquery is refused as too large

- **Harm:** never ends
- **Found by:** the author of the fix, after an independent tester (a model) had one query refused
- **Test:** `JoinKeysTest`'s `aChainOf…` tests, and `leftJoinsWithGuardedCastsInSubqueriesAreNotRefused`

## How it showed

Of 23 kinds of query with up to 16 correlated subqueries that cast text, five were refused that 0.2.0 plans: chains of `WITH` queries of two kinds, from 13 and 14 steps,
nested subqueries in `FROM`, lateral items that each read the one before, and left joins with a subquery in each `ON`. Planning 12 of those lateral items takes 3 s.

With a `CASE` of three such subqueries in each `ON`, planning takes 3.6 times as long for each left join, and seven took 22 s. Nine are refused.

## Cause

Each such cast is guarded by a copy of the outer rows, which hold all earlier steps with their copies. So the written plan doubles with each step.

## Fix

`OuterRows.belowLeftJoins` leaves out of the copy the left joins whose columns it does not need. That mends the left joins, unless a condition guards the subquery,
as in `ON o.v > 0 AND p.id = (…)` or `coalesce(o.v, (…))`. An independent tester (a model) had 14 of the first form refused, and 10 of either took over 4 s.
Leaving out the joins that neither the values nor the guards read might mend those. It was not built, since it changes the plan of every guarded subquery after a left join.

The rest stayed open for a time. A `WITH` query's copies share its rows, and the plan that runs stays small, but every walk of the bound tree enters each copy, so the limit must count them.
Sharing the rows before a lateral item would store a comma join before it has its key.

The subquery now gives [a value and a fault](../subquery-faults.md), and no guard copies a row. One that needs a `Domain` still copies the outer values, which `LeanCopies` keeps small.
Chains of 20 steps of each kind now plan in under a second. A chain of subqueries that need a `Domain` and cannot fail still doubles, and meets the limit on a plan's size at 14 lateral items.
