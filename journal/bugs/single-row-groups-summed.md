# Totals are summed if whole amounts stand left of the labels of single rows

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the last fixes
- **Test:** `UnseenSignsTest.wholeAmountsBeforeTheLabelsOfSingleRowsAreNoIds`, expected to fail

## How it showed

A report with the columns `reg,eur,hub,mean` had three groups of one row, a `Total` below each, and a last `Total` of 1765. `sum(eur)` gave 5295. With `eur` after `hub` it was refused.
Of 129 random reports, 2 showed it. 0.2.0 gives the same sum, but commit ccb6fc77 refused the file.

## Cause

Since [a fix for clean files](total-of-all-is-summed.md), `TotalRow` takes a number before the labels for a group's id. [A later one](total-with-amount-first.md) narrowed that to numbers
that are whole in every subtotal and repeat the row above. The subtotal of a single row does both.

## Fix

Rows are added up by the columns in which they have labels, wherever the amounts stand. [The rules for plain files](../plain-file-rules.md) has the rule and its cost.
