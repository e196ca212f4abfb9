# Parentheses in a chain of `AND` decided whether it was a key

- **Harm:** wrong answer
- **Found by:** an independent tester (a model)
- **Test:** `SqlCasesTest`, the chains under `ROLLUP` in `aggregates.sql`

## How it showed

`SELECT a AND (b AND c) … GROUP BY ROLLUP (a AND b AND c, a, b, c)` gave null in groups where DuckDB gives the key's value.

## Cause

`Shapes` numbered a chain link by link, so `a AND (b AND c)` was another expression than the key, and was computed from the keys `a`, `b` and `c`.

## Fix

A chain's shape is the list of its terms, through any parentheses. A part of a chain is not looked up as a key.
