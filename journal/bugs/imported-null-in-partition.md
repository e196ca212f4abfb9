# A null in an imported file's partition column matched no filter

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), connectors
- **Test:** `OddTablesTest.nullsThatAPartitionsValueDeniesAreFoundByTheirCount`

## How it showed
pyiceberg's `add_files` put a file with north, null and north in the partition north. `region IS NULL` counted none.

## Cause
The partition's value was taken for the column's bounds, though the same entry counted a null.

## Fix
If the count of nulls contradicts the value, the file's own values and bounds are used. Otherwise [the column is the partition's value](imported-nulls-without-counts.md).
