# UNION BY NAME blanked a column that the sample missed

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `MisreadTextTest.aUnionByNameBlanksNoColumnThatTheSampleMissed`

## How it showed

A sum over `SELECT * FROM web UNION ALL BY NAME SELECT * FROM shop` was 1 and not 10001. The key first came after the sample of `web`.

## Cause

The union filled the unknown column with nulls. Pruning then left the scan fewer than all columns, so it did not look for unknown ones.

## Fix

A query with such a union and a star reads its sampled tables strictly, as one with `EXCLUDE` does, and fails by name at a column that the sample missed.
It then also fails for a late column that it does not use. Declaring the columns mends both.
