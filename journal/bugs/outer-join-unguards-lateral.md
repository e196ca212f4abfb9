# Below an outer join, a lateral cast is not guarded by a condition that nulls pass

- **Harm:** misleads
- **Found by:** the author of the fix of `lateral-below-outer-join-fails`, by reasoning
- **Test:** `GuardsTest.aLateralCastBelowARightJoinIsGuardedByAConditionThatNullsPass`
- **Open:** the dropped rows' values decide the answer

## How it showed

With `RIGHT JOIN … WHERE coalesce(d.used, true)`, a lateral item of `d` failed on a bad value of a row that is not used. The manual says that it sees only rows that pass the `WHERE`.

## Cause

[Only conditions that nulls fail](lateral-below-outer-join-fails.md) are tested before such an item.

## Fix

None was tried. To drop the row early would leave its partner unmatched, and that row of nulls would pass the condition and change the answer.
