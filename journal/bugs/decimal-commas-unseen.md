# `1.200` was read as 1.2 beside decimal commas that come late or have a unit

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to joins
- **Test:** `MisreadTextTest.decimalCommasAreSeenInLateRowsAndBeforeAUnit`, `decimalCommasAreSeenInAnotherPart`, `decimalCommasHaveManyForms`, `decimalCommasAreSeenBeyondTheSample`, `decimalCommasAreSeenInAFileThatIsNotExamined`

## How it showed

A CSV column of `1.200` and `800` summed to 120180, where 300000 was meant, if the column of `4,55` beside it was
empty in the first 100 rows or was written `4,55 €`. With `4,55` from the first row, the sum is refused.

## Cause

The sample looked for decimal commas in 100 rows of each block, and allowed no unit. A `1.200` that came before the first of them,
or in another file, was taken as proof that points are decimal.

## Fix

The two facts are gathered apart, over the samples of all files, and meet only when the type is chosen. `Commas` follows a column's first thousand
values that hold a comma: most must be amounts such as `4,55`, `€4,55` or `4,5 kg`, and none a list such as `1,2,3`.
`otherCommasCastNoDoubtOnAPoint` has addresses, remarks and dollars that must not count.
A later tester added `0,455`, `3,3333333`, `1.004,551`, `4,55 Liter`, `kr 4,55`, `(4,55)` and `4,55-`, which count too.
One `0,455` also keeps the `1,250` of its column from outvoting it (`oneLeadingZeroShowsThatCommasGroupNoThousands`), and a pair such as `(1,2)` is a list.

That first fix missed commas that come after every sample, and supposed that a scan could not see them. It can, since it finds every field of a CSV record anyway.
The schema now lists the columns whose points could all group thousands. A scan that reads one follows the commas of the other columns
(`LateCommas`), and fails at the end of a piece in which they are decimal. Only such scans pay, with a second pass over those fields.

A job judges only the pieces that it reads to their end. If a `LIMIT` or a partition filter keeps it from all the commas, [`1.200` is 1.2](late-decimal-commas-missed.md), as in a table that has none.
