# A view of 0.4.0 got the new rules for `VALUES` and `NATURAL JOIN`

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the operator's tools
- **Test:** `ViewMeaningsTest.anOldViewKeepsItsMeaning`

## How it showed

A view of 0.4.0 over `VALUES (struct(1, 2)) v(z)` gave 1, and not the struct. One whose `VALUES` mixed dates with strings, or with a `NATURAL JOIN` of `id` and `ID`, no longer opened.

## Cause

Three rules that now follow Spark were applied to old definitions too. The old rule for aliases then hid that the struct had become two columns.

## Fix

Old definitions keep these three rules as well.
