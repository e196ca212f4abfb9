# An imported file's values moved to a new column of their old name

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), connectors
- **Test:** `OddTablesTest.aNameThatHasGoneToAYoungerColumnKeepsItsMeaning`, `aNameThatIsReusedASecondTimeIsNoticedToo`, `soIsOneThatItsManifestShowsToHaveOnlyTheNewColumn`

## How it showed
After `weight` was renamed and a new `weight` added, a file with no field ids gave its values to the new column.

## Cause
Iceberg's library moves the name in the table's mapping. [The earlier fix](imported-file-after-rename.md) saw that only if two of the file's names had one id.

## Fix
The first try knew only a name's first column, refused every later import that lacked the renamed one, and advised changing a mapping that could be right. A second tester found all three.
The second refused a file unless its manifest counted the new column alone. Now [the manifest entry decides](../imported-files.md) in both directions.
