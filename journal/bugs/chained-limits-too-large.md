# Nine lateral items with casts, each reading the two before it, are refused as too large

- **Harm:** never ends
- **Found by:** an independent tester (a model), of SQL
- **Test:** `JoinKeysTest.itemsThatEachReadTheTwoBeforeAreNotRefused`

## How it showed

Of 114 random chains, 19 were refused that 0.4.0 answers. It came with [faults](../subquery-faults.md).

## Cause

An item's value and its search each copy the rows before it, so the plan triples where it doubled. `LeanCopies` finds a small origin only for columns of one item.

## Fix

A first fix left the searches of earlier items out of a copy. The plan still doubled, and nine items needed over 2,000 stages with small lanes.

Rows that the binder stores now count once against the limit, and `Nodes` walks a shared subquery once. Twenty items with a `LIMIT` have 80 joins.
A large copy's distinct values are stored too, so 9 items with an aggregate have 420 joins, and 14 have 880.

- Storing the outer rows themselves was tried. An outer query's filter could then not have guarded their casts.
- Fourteen items made an estimate infinite, and the planner threw. Estimates now have a ceiling.
- Counting a `WITH` query once in `LeanCopies` had a chain of them refused, since the limit counts each use.
- Pairing the origins of several columns was rejected: on large tables the job would not end.
