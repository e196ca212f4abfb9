# A lateral cast below a `RIGHT` or `FULL` join failed on a row that the `WHERE` drops

- **Harm:** misleads
- **Found by:** an independent tester (a model), trying the fixes to SQL
- **Test:** `GuardsTest.noCastFailsOnARowThatIsRemovedBeforeIt`

## How it showed

The manual says that a lateral item sees only rows that pass the `WHERE`. Below such a join, or in parentheses on the right of any join, it saw all.

## Cause

`Laterals` passed conditions only to sides that are never filled with nulls. It also lost the items of a right side, which `Decorrelator` rebuilt though nothing in it changed.

## Fix

A side that can be filled with nulls gets the conditions that a row of nulls fails, and they are tested again above the join. [Other conditions](outer-join-unguards-lateral.md) cannot go there, since the item's
rows decide which rows have no partner. An uncorrelated right side is joined as it is.
