# A title as wide as the table was taken for the header

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), the clients and connectors
- **Test:** `MisreadTextTest.aTitleMayBeAsWideAsTheTable`, `aRecordOfWordsIsNoSecondHeader`

## How it showed

`Report:,Sales`, `Run by:,ann` and a blank line stood above `id,amt` and two rows. `count(*)` was 4.

## Cause

A title was known only by its missing or empty cells.

## Fix

A first line that has no usual name and no word above numbers is a title if a later line has both, and a colon or a gap sets the two apart.
All of that is asked for since `name,size`, `ann,large`, `bob,5` is an ordinary file. A title without those signs [still reads as such a file](plain-title-is-counted.md).
