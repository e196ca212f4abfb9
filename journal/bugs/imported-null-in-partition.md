# A null in an imported file's partition column matched no filter

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), connectors
- **Test:** `OddTablesTest.nullsThatAPartitionsValueDeniesAreFoundByTheirCount`

## How it showed
pyiceberg's `add_files` put a file with north, null and north in the partition north. `region IS NULL` counted none.

## Cause
The partition's value was taken for the column's bounds, though the same entry counted a null.

## Fix
If the count of nulls contradicts the value, the bounds cover both. An entry with no such count is still believed.
