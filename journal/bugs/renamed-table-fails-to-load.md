# A renamed table that failed to load counted as absent

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the fixes to stores and tables
- **Test:** `CatalogCommitTest.aRenamedTableThatFailsToLoadIsNotMadeAgain`

## How it showed

By reading, and then in the test: a creation's reply was lost, the table was renamed, and the catalog failed to load it twice. The job created it again.

## Cause

The search for a renamed table passed over any that failed.

## Fix

It tries four times. If it then finds nothing, and something went unanswered, the job keeps its files, looks again, and in the end fails as `OUTCOME_UNKNOWN`. So a lost creation in a catalog with a broken table is not repeated. Waiting for that table instead might never end. What the pool may not see is still passed over.
