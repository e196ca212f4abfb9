# An EXISTS that cast an outer column failed unless the query selected that column

- **Harm:** misleads
- **Found by:** an independent tester (a model), of the fixes to joins
- **Test:** `JoinsAfterSubqueriesTest.anExistsCastsAnOuterColumnThatIsNotSelected`

## How it showed
The job failed with `IllegalArgumentException: code#1 is not among [id#0]`. 0.2.0 had this too.

## Cause
`Pushdown` lifted the condition above a semi join that no longer gave the column.

## Fix
Such a join gives all its left columns, and the filter above it drops those not wanted.
