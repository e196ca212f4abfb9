# An imported Iceberg file lost a column when another took its old name

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), connectors
- **Test:** `OddTablesTest.aNameThatTheMappingHasMovedMeansTheColumnThatNoOtherClaims`

## How it showed

After `a` was renamed to `old` and `b` to `a`, reading `a` from a file with no field ids failed with advice to declare the column. By the mapping, `old` is null in that file.

## Cause

Iceberg's library moves the name `a` to the second column in the table's name mapping. Both of the file's columns then map to one id, and none to the other.

## Fix
At first such a file was refused. It is now read: only one column has ever been `b`, which [leaves the other for `a`](../imported-files.md).
