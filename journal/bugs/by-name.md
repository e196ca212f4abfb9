# EXCEPT ALL BY NAME was a union

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.rewrittenTokensKeepTheirMeaning`

## How it showed

It gave the rows of both sides.

## Cause

`BY NAME` was rewritten after any `ALL`.

## Fix

It is rewritten after `UNION` only, and refused elsewhere.
