# A view of 0.4.0 that named only its first columns could not be read

- **Harm:** a failure
- **Found by:** an independent tester (a model), of the fixes to scripts
- **Test:** `ViewMeaningsTest.anOldViewMayNameOnlyTheFirstColumns`, `aNewColumnShiftsNoAliasesOfAView`

## How it showed
After the upgrade, a view of `SELECT * FROM (SELECT id, s FROM t) x(a)` failed with "There are 2 columns to name". No release had this bug.

## Cause
Spark's rule that aliases name every column was new, and was applied to text that had been stored before it.

## Fix
A new definition records the setting `full-aliases`. One of Daybreak's that lacks it is read by the old rule.
Excusing every stored view would be shorter, but a table's new column could then take another's alias in new views too.
