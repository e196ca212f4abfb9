# An `EXISTS` two levels down pairs its table with all the outermost rows

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to joins
- **Test:** `JoinKeysTest.anExistsThatReadsTheOutermostRowDoesNotPairAllRows`

## How it showed

Keys linked tables of 50,000, 200,000 and 400,000 rows, and the inner `EXISTS` also compared with the outermost row.
The plan had a join of six billion rows with no key, and the job had written 2.4 GB when it was stopped after 25 s.
With both tables in one `EXISTS` it takes about 1 s. 0.2.0 has the same plan.

## Cause

`Decorrelator.liftJoin` does not lift a semi join whose own condition is correlated, so it runs over the domain.
`Domain.pushJoin` joins its right side with the whole domain too, though the left side has the outer values already.

## Fix

Before a subquery runs over the domain, the correlated conditions on the right side of each semi, anti or left join
move into that join. An inner aggregate that compares with the outermost row is joined to the middle rows by its key
first. Both paired all rows in 0.2.0 too.
