# Two uses of a correlated WITH kept different rows

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `GuardsTest.allUsesOfACorrelatedWithHaveTheSameRows`

## How it showed

With a tied `LIMIT` or `DISTINCT ON` inside, `x.a` and `y.b` of `FROM w x, w y` made up a row that the table lacks.

## Cause

A correlated WITH is copied for each use. Each copy was pruned to its own columns, and ties break on those that are left.

## Fix

If it is named twice and breaks ties, it ends in a filter that passes every row and uses every column (`Trees.withTiesSettled`).
So does the right side of a correlated ASOF join, which is copied too. Every copy then computes all its columns.
Adding the columns to each order would not do: that changes a window's peers.
