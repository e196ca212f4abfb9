# Below an outer join, a lateral cast is not guarded by a condition that nulls pass

- **Harm:** misleads
- **Found by:** the author of the fix of `lateral-below-outer-join-fails`, by reasoning
- **Test:** `GuardsTest.aLateralCastFailsWhereItsValueDecidesAnOuterJoin`

## How it showed

With `RIGHT JOIN … WHERE coalesce(d.used, true)`, a lateral item of `d` failed on a bad value of a row that is not used. The manual says that it sees only rows that pass the `WHERE`.

## Cause

[Only conditions that nulls fail](lateral-below-outer-join-fails.md) are tested before such an item.

## Fix

None was tried. To drop the row early would leave its partner unmatched, and that row of nulls would pass the condition and change the answer.

So it is no bug. The test puts 8 and then 9 in place of the bad text, and DuckDB gives two different answers. No answer is right for both, and the job must fail.
