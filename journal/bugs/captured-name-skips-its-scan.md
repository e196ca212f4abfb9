# A late column's namesake kept its table from being read

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to SQL and files
- **Test:** `MisreadTextTest.aLateColumnIsMetAlthoughItsNamesakeLeavesNoRow`

## How it showed

`EXISTS (FROM ev WHERE ev.hub = hubs.hub AND region = 'north')` found nothing, where `region` came after the sample of `ev` and was taken for the outer one.

## Cause

The fix of `unsampled-column-captured` fails the scan that meets the column. The mistaken condition left the other side of the join empty, and the table was not read.

## Fix

A query that takes a name past a sampled table to an outer query also counts that table's rows, in a branch of its own that adds none. That reads each
footer, or the text, once more. A query that qualifies its outer columns, or declares the table's, pays nothing.
