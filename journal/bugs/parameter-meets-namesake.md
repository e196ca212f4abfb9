# A parameter was compared as a number with a text column that only had a folder's name

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the fixes to SQL and files
- **Test:** `DigitParametersTest.anotherColumnOfTheSameNameIsText`

## How it showed

With folders `store=007` in one table, `stores.store = $s` with 7 also took another table's '007', and failed on its 'HQ'. 0.2.0 was right.

## Cause

The fix of `number-parameter-misses-month-folders` knew a folder's column by its name, in any table.

## Fix

`NumberParameters` follows each value from its scan through the bound query. A query with no such parameter or folder skips that pass.
