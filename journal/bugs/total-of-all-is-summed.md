# A last `Total` row below subtotals of the same label is summed

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to SQL
- **Test:** `MisreadTextTest.aTotalOfAllGroupsIsNoSubtotal`, `aTotalOfNoGroupIsNoSubtotal`
- **Open:** where the last row names a group, such as `All`

## How it showed

Below subtotals such as `N,Total,8`, a last row `,Total,12` or `All,Total,12` was read as data, and the sum was 36.

## Cause

A label that also stands in earlier rows of its column is taken for a category, as in tables of statistics.

## Fix

A last row that names no group before its label is no longer a category, so `,Total,12` is refused.
`All,Total,12` is not. A table of statistics has the very same rows, and its users filter them, so the file alone cannot tell the two apart.
