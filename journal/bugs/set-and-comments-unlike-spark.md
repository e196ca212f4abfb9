# A setting's backquotes, and a comment's backslash

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of public reports
- **Test:** `AcceptedClausesTest.settingsAndCommentsAreCutAsInSpark`

## How it showed
A value of `SET` kept its backquotes. A comment that ends in a backslash did not take in the next line.

## Cause
Two of Spark's lexical rules were missing.

## Fix
Both are followed in its dialect.
