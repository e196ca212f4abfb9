# After a NOT IN of several columns, a join on a cast tried every pair

- **Harm:** never ends
- **Found by:** an independent tester (a model), of the fixes to joins
- **Test:** `JoinsAfterSubqueriesTest.aCastIsAKeyHoweverFewRowsAreExpected`, `JoinKeysTest.rowsOfManyColumnsWithNullsAreMatchedByKeys`

## How it showed

With 100,000 rows a side, the job had not ended after 40 s. The plan of 0.2.0 has no key either.
An integer that equals a double in every branch of an `OR` was no key, and a `NOT IN` of four columns compared each row that had a null with all others.

## Cause

A key that may fail was taken only if the join was expected to try many pairs. Each search for nulls is an anti join, which `Estimator` expects to keep
as little as a fifth of the rows. Any few conditions that keep more than was guessed did the same.

## Fix

That choice now counts the rows as if no condition dropped any (`Estimator.rowsIfAllPass`). A better guess for the searches for nulls would have mended only this query.
`GuardedKeys` takes such a key from the branches of an `OR` too.

A `NOT IN` of many columns meets each side with the other's patterns of nulls, and joins the two on all columns. It costs the rows times those patterns,
and reads each side twice. A correlated one still compares a row that has a null with all rows that its correlation picks.
