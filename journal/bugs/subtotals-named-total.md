# Subtotals named Total were summed, and a column of one year passed for a total

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to SQL and files
- **Test:** `MisreadTextTest.subtotalsMayBeNamedTotal`

## How it showed

Rows such as `N,Total,11` above `Grand Total,,15` summed to 45. A table of firms that ended in one named Total, below `Total Access`, was refused, since three rows of 2026 are three times the fourth.

## Cause

A bare `Total` was no sign of subtotals. With subtotals, one column whose sum was a small multiple of its last value sufficed.

## Fix

A bare label marks subtotals if the last row has another label, or has it in another column. A column of equal values counts only if all columns of amounts add up.
Where every such row is a bare `Total` in one column, it is still a category, as in tables of statistics.
