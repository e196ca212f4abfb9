# A total below subtotals was summed if its amounts stood left of the labels

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the last fixes to files
- **Test:** `MisreadTextTest.amountsMayStandBeforeTheLabelsOfTheirSubtotals`

## How it showed

A report with the columns `eur,region,hub,avg` gave three times its sum. With `eur` after `hub` it was refused.

## Cause

[An earlier fix](total-of-all-is-summed.md) took every number before the labels for a group's id.

## Fix

It is taken for one only if it is whole in every subtotal, and repeats the row above, as an id does. So whole amounts in groups that all have one row are [still missed there](single-row-groups-summed.md).
