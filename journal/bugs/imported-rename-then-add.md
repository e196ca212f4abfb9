# An imported file's values moved to a new column of their old name

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), connectors
- **Test:** `OddTablesTest.soIsOneWhoseColumnsNameHasGoneToANewColumn`

## How it showed
After `weight` was renamed and a new `weight` added, a file with no field ids gave its values to the new column.

## Cause
Iceberg's library moves the name in the table's mapping. [The earlier fix](imported-file-after-rename.md) saw that only if two of the file's names had one id.

## Fix
The table's earlier schemas say which column had each name first, and `FieldIds` carries that. A query of either column is refused for a file that has no ids, has that name, and lacks the renamed column.

Cost: so is a file that was imported later without the renamed column. A table whose old schemas have been removed shows no rename.
