# UNION BY NAME blanked a column that the sample missed

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `MisreadTextTest.aUnionByNameBlanksNoColumnThatTheSampleMissed`

## How it showed

A sum over `SELECT * FROM web UNION ALL BY NAME SELECT * FROM shop` was 1 and not 10001. The key first came after the sample of `web`.

## Cause

The union filled the unknown column with nulls. Pruning then left the scan fewer than all columns, so it did not look for unknown ones.

## Fix

The scan fails by name if it meets a column that the union filled with nulls. The first fix failed for any late column: see `late-key-fails-unrelated-query`.
