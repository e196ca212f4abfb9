# A title as wide as the table is counted as rows if it has no usual signs

- **Harm:** wrong answer
- **Found by:** the author of the fix of `title-as-wide-as-table`, by reasoning
- **Test:** `UnseenSignsTest.aTitleAsWideAsTheTableIsNoHeader`, `aSecondLineOfHeadersIsNoRow`

## How it showed

With `Report,Sales` above `id,amt`, or `Report:,Sales` above `hub,amt`, `count(*)` of two rows is 3.
A tester found the same of the two lines that pandas writes for `agg({"kg": ["sum"]})`: `,sum,max` is a record below `hub,kg,eur`.

## Cause

[Such a title is known](title-as-wide-as-table.md) only by a colon or a gap, and by a header with a usual name in the next eight rows.

## Fix

A record near the top that has no number or date, and a word above only numbers or dates, is taken for a header, and the file is refused. [The rules for plain files](../plain-file-rules.md) has the cost.
