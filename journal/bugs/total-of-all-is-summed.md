# A last `Total` row below subtotals of the same label was summed

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to SQL
- **Test:** `MisreadTextTest.aTotalOfAllGroupsIsNoSubtotal`, `aTotalOfNoGroupIsNoSubtotal`, `otherRowsThatAreNamedTotalAreData`, `aTotalOfOneGroupOrOfEmptyOnesIsNoSubtotal`, `groupsMayHaveOnlyTheirSubtotals`, `rowsNamedTotalMayAddUpByChance`, `aFlagIsNoSubtotal`

## How it showed

Below subtotals such as `N,Total,8`, a last row `,Total,12` or `All,Total,12` was read as data, and the sum was 36.

## Cause

A label that also stands in earlier rows of its column is taken for a category, as in tables of statistics.

## Fix

A last row that names no group before its label is no longer a category, so `,Total,12` is refused.

`All,Total,12` is told from a table of statistics by its place and by two sums. It stands right below a subtotal, the other rows add up to the subtotals
that follow them, and all subtotals add up to it. A table with margins for `All` has other rows of `All`, and so never looks like that.
A list of words for "all" was rejected, since it would miss `World` or a firm's name.

The first fix had one sum: the rows above came to twice the amount. That is so often true by chance that it needed two subtotals, and no others in a row.
So it missed a report of one group, or with a group that has only its subtotal, and still refused betting lines whose market is `Total`.

Two sums hold by chance too, for a group's id and for a flag of 0 or 1 beside a firm named Total. So unless every column of numbers adds up, a number
before the labels does not count [if it could be an id](total-with-amount-first.md), nor does a `1` below a single subtotal. As for any total, neither does the sum of a single row.

A large file that ends in two labels is read once more, until two such pairs stand below rows that do not add up to their subtotals.
