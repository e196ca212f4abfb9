# A last `Total` row below subtotals of the same label is summed

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to SQL
- **Test:** `MisreadTextTest.aTotalOfAllGroupsIsNoSubtotal`, `aTotalOfNoGroupIsNoSubtotal`, `otherRowsThatAreNamedTotalAreData`, `aTotalOfOneGroupOrOfEmptyOnesIsNoSubtotal`
- **Open:** where there is only one group, or a later group has only its subtotal

## How it showed

Below subtotals such as `N,Total,8`, a last row `,Total,12` or `All,Total,12` was read as data, and the sum was 36.

## Cause

A label that also stands in earlier rows of its column is taken for a category, as in tables of statistics.

## Fix

A last row that names no group before its label is no longer a category, so `,Total,12` is refused.

`All,Total,12` is told from a table of statistics by its place. It stands right below a subtotal, no other label in the column does,
and the rows above add up to twice its amount. A table with margins for `All` has other rows of `All`, and so never looks like that.
A list of words for "all" was rejected, since it would miss `World` or a firm's name.

It takes two subtotals, since a firm named Total may fill a file's last two rows. A report of one group, or with a later group that has only its subtotal, is still read as data.
A large file that ends in two labels is read once more, until two such pairs show that they are ordinary values.
