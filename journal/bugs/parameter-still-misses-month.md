# A number parameter still missed month=09 one step away

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the fixes to SQL and files
- **Test:** `DigitParametersTest.bothAreFollowedThroughTheQuery`

## How it showed

`max(month) >= $m`, `month = coalesce($m, month)`, and a parameter from a `WITH` query or a subquery compared text, and found no row.

## Cause

The parameter and the column both had to be direct operands of the comparison.

## Fix

`NumberParameters` follows both through projections, unions, `VALUES`, `CASE`, `coalesce`, windows, and the aggregates that pick a value. A value that may also be any other text is still compared as text.
