# `try_add` hid the error of a correlated subquery

- **Harm:** wrong answer
- **Found by:** the author of the fix, by comparison with the earlier build, and an independent tester (a model), of SQL
- **Test:** `GuardsTest.aTryHidesNoErrorOfASubquery`

## How it showed

`try_add((SELECT max(int(body)) … ), 1)` was null for a bad value, where Spark fails. No release has it: it came with [faults](../subquery-faults.md).

## Cause

The use of the subquery raises its fault, and that use stood within the `TRY`.

## Fix

`Raises.inline` raises the fault again if it is the error that the `TRY` caught. That computes the tried expression twice.

The tester then found an older form, which 0.4.0 has: in `FROM (SELECT CAST(z AS INT) q …) WHERE try_add(q, 1) > 7`, `Pushdown` wrote the cast into the `TRY`, and the bad row was dropped.
The same rule now covers any column that may fail. `GuardsTest.aRowThatReachesACastFailsItInEveryPlan` has it.
