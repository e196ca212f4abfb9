# Two keys of a ROLLUP with one value became one key

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.keysAndNamesMeanWhatTheQueryWrote`

## How it showed

`SELECT k a, k b … GROUP BY ROLLUP (a, b)` gave subtotals that passed for detail rows. A constant key was not null inside a subquery of the total's row.

## Cause

Keys were told apart by their bound value.

## Fix

`Shapes` numbers expressions by how they are written, with names resolved. Among several grouping sets, `Keys` gives each key a symbol of its own, and the select list is bound a second time against those. That doubles the binding of such a list. Giving each column of a subquery its own symbol proved needless: a shape has the column's name too.
