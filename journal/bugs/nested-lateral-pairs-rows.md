# A lateral subquery with a `LIMIT` inside another pairs all rows

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to SQL
- **Test:** `JoinKeysTest.theLatestRowWithinALateralItemIsFoundByItsKey`

## How it showed

`LEFT JOIN LATERAL (… b.k = c.id AND b.v < a.v ORDER BY … LIMIT 1)`, inside a lateral item of `c`, has a join of all `b` with all values of `a.v`. So has 0.2.0.

## Cause

The inner item runs over the distinct values of `a.v`. `Laterals` narrows those only by conditions that read no outer row, so they lack the key that ties `a` to `c`.

## Fix

Where every item's keys are to an outer query's row, `Laterals` also passes down the equalities with that row which cannot fail. The first form did so for any item that reads
that row. One that also had a key of few values to the middle row then met far more values than before, as random queries showed.
