# A late column failed a query that could not mean it

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to SQL and files
- **Test:** `MisreadTextTest.aLateColumnThatNoNameCanMeanFailsNothing`

## How it showed

A query that grouped by an alias, over a `WITH` that named its columns, failed because the table had a late key of that name. So did any `UNION BY NAME` with a star somewhere.

## Cause

The fixes of `unsampled-column-captured` and `union-by-name-drops-late-key` marked every sampled table of the query.

## Fix

Each column knows the sampled tables whose stars it came through, and only those are marked. `UNION BY NAME` marks just the names that it fills with nulls.
