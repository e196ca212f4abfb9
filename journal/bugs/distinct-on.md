# Parentheses right after DISTINCT ON were lost

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.rewrittenTokensKeepTheirMeaning`

## How it showed

`DISTINCT ON (k) (x * 2) ^ 2` gave `x * 4`.

## Cause

The clause's `)` was taken for the end of an operand, and so the next `(` for a call's.

## Fix

`Places` tells which `)` ends the clause.
