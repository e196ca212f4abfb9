# A file of one column was refused for its semicolons

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `MisreadTextTest.oneColumnMayHoldOtherDelimiters`

## How it showed

User agents, also as Daybreak wrote them, were refused as having a title, even if the column was declared.

## Cause

A first line that no delimiter splits, above lines that one does, was always a title.

## Fix

It is a header if it is a declared name. Otherwise the message also offers `header=true`.
