# An imported file's values moved to a new column of their old name

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), connectors
- **Test:** `OddTablesTest.soIsOneWhoseColumnsNameHasGoneToANewColumn`, `aNameThatIsReusedASecondTimeIsNoticedToo`, `norOneThatItsManifestShowsToHaveOnlyTheNewColumn`

## How it showed
After `weight` was renamed and a new `weight` added, a file with no field ids gave its values to the new column.

## Cause
Iceberg's library moves the name in the table's mapping. [The earlier fix](imported-file-after-rename.md) saw that only if two of the file's names had one id.

## Fix
The table's earlier schemas say which columns have had each name, and `FieldIds` carries that. A query of either column is refused for a file that has no ids, has that name, and lacks a renamed column.
A file is read if its manifest counts values of the new column and none of the renamed one, since it was then imported later.

The first try knew only a name's first column, refused every later import that lacked the renamed one, and advised changing a mapping that could be right. A second tester found all three.

Cost: a later import without the renamed column is still refused if its manifest has no such counts, or the table is too large for a plan to take both columns' counts, or [the renamed one is a list or struct](imported-after-nested-rename.md). A table whose old schemas have been removed shows no rename.
