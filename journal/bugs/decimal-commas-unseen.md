# `1.200` was read as 1.2 beside decimal commas that come late or have a unit

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to joins
- **Test:** `MisreadTextTest.decimalCommasAreSeenInLateRowsAndBeforeAUnit`, `decimalCommasAreSeenInAnotherPart`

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

Types come from the sample. If no sampled row of any file has a decimal comma, `1.200` is 1.2, as in a file that has none at all.
A scan cannot make up for that without reading the columns that the query leaves out.
