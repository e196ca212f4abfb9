# New rules broke the views and functions that 0.4.0 had stored

- **Harm:** wrong answer, and failures
- **Found by:** an independent tester (a model), of the fixes to scripts
- **Test:** `ViewMeaningsTest.anOldViewMayNameOnlyTheFirstColumns`, `aNewColumnShiftsNoAliasesOfAView`, `anOldViewKeepsItsMeaning`, `anOldViewIsNotHeld…`; `LenientTextTest`

## How it showed
After the upgrade, a view of `SELECT * FROM (SELECT id, s FROM t) x(a)` failed with "There are 2 columns to name". No release had this bug.

## Cause
Spark's rule that aliases name every column was new, and was applied to text that had been stored before it.

## Fix
A new definition records the setting `full-aliases`. One of Daybreak's that lacks it is read by the old rule.
Excusing every stored view would be shorter, but a table's new column could then take another's alias in new views too.

## Other shapes
That fix covered one new rule. Two more testers (models, of the operator's tools and of clients) found four others: a comment that ended in a backslash
silently took in the view's `WHERE`; a subquery lacked `LATERAL`; a parameter was `NOT NULL`; and a division had another type than 0.4.0 had stored.
The missing setting now selects all of 0.4.0's rules. `LenientText` blanks out what that release ignored, so the parser needs no second mode.
Its first version took a default's `<` for a bracket and blanked its `IS NOT NULL`, as the next tester (a model) found.
