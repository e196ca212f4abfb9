# A chain of NOT INs of three columns was refused as too large

- **Harm:** misleads
- **Found by:** an independent tester (a model), of the fixes to joins
- **Test:** `JoinsAfterSubqueriesTest.aChainOfRowsNotInEachOtherIsNotTooLarge`

## How it showed
Five `WITH` queries over 60 rows, each `NOT IN` the one before, had "more than 1000000 parts". It came with the fix of `rows-not-in-subquery`, and was never released.

## Cause
`UnknownRows` copied the subquery seven times, so the plan grew eightfold at each level.

## Fix
The copies may have 400 operators in all. A larger subquery gets two searches, or the single one of 0.2.0, which tries every pair.
