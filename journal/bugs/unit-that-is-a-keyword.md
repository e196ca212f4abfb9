# INTERVAL '2' dow counted seconds

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), connectors
- **Test:** `ExpectedRowsTest.rewrittenTokensKeepTheirMeaning`

## How it showed

The word became an alias.

## Cause

Only words that are no keywords of Calcite were refused there.

## Fix

Any word that cannot continue the query is.
