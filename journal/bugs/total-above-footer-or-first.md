# A total was summed if it came first, or if a footer followed it

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the rules for plain files
- **Test:** `MisreadTextTest.aTotalMayComeFirstOrAboveAFooter`

## How it showed

The rows `Oslo,110`, `Rome,220`, `Total,330` and `Printed on Monday,` gave a sum of 660. Without the last of them, the file was refused.

## Cause

Only the very last row was compared with the sums of the others.

## Fix

The [same rule](../plain-file-rules.md) judges the first row, and the last one that has a number. A total above a row with a number, such as `Average,165`, is still a record.
