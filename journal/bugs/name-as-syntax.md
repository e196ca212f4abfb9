# Names such as interval, div and range were taken for syntax

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.rewrittenTokensKeepTheirMeaning`

## How it showed

`interval - 1`, `FROM t div LEFT JOIN` and `SELECT range, current` were refused. So were columns named `isnull`, and tables named `anti` or `materialized`.

## Cause

Each word was guessed from its neighbours.

## Fix

`Places` tells in which part of the query a token stands. A signed amount of an interval needs a unit.
