# A condition on a number parameter stayed above joins

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to SQL and files
- **Test:** `DigitParametersTest.aCheckedConditionStillReachesItsTable`

## How it showed

`WHERE a.code = $x OR a.code = $y` was tested on the 8 billion pairs of a join. `ON b.ver >= $v AND a.id = CAST(b.code AS INT)` failed on a row that the first
condition drops (`parameter-guard-does-not-hold`). 0.2.0 answered both.

## Cause

The check of `number-parameter-is-text` raises an error, and no such condition goes below a join. Its plain lead served only at the top of an `AND`, and was too weak for a guard.

## Fix

Each checked condition is led by its form without the checks, or any row in doubt. That raises no error, so it moves as the plain condition did. The rows that pass are tested twice.
