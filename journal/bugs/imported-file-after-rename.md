# An imported Iceberg file lost a column when another took its old name

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), connectors
- **Test:** `OddTablesTest.anImportedFileIsRefusedOnceTwoOfItsNamesMeanOneColumn`

## How it showed

After `a` was renamed to `old` and `b` to `a`, reading `a` from a file with no field ids failed with advice to declare the column. By the mapping, `old` is null in that file.

## Cause

Iceberg's library moves the name `a` to the second column in the table's name mapping. Both of the file's columns then map to one id, and none to the other.

## Fix

The metadata no longer says which is which, so the file cannot be read. `ColumnsById` refuses a query of the doubled column, or of one that such a file seems to lack, and names the property to correct.
