# An input with no rows gave an invented row, which replaced a partition

- **Harm:** lost data
- **Found by:** an independent tester (a model), connectors
- **Test:** `EmptyNightTest.aNightWithNoRowsChangesNothing`

## How it showed

Over a CSV file with only a header, `SELECT coalesce(hub, 'unknown'), count(*) … GROUP BY ALL` gave `unknown, 0`. With `--overwrite-partitions` that replaced the real rows.

## Cause

A column with no value is bound as the keyword NULL, so an expression of it reads no symbol. `GROUP BY ALL` took it for a constant, found no key, and aggregated globally.

## Fix

An output is a key if its text names a column of its own FROM outside an aggregate, also from within a subquery. That holds for `SELECT NULL AS hub` in a subquery too.
