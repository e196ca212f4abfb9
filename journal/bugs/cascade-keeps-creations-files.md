# A creation that loses its schema leaves its data files

- **Harm:** misleads, since a failed job is said to leave nothing
- **Found by:** the check of scripts, with seed 96103. An independent tester (a model), of the promises, traced it and repeated it 4 of 4 times
- **Test:** `CatalogKnownIssuesTest.aCreationThatLosesItsSchemaLeavesNoData`, expected to fail
- **Open:** as `cascade-keeps-creations-files`. 0.4.0 has it too

## How it showed
In a REST catalog, `DROP SCHEMA … CASCADE` came just before the commit of a `CREATE TABLE AS`, which failed. Its data files were still
there after 70 s. They went if the schema was made again soon after.

## Cause
`TableSweep.mayBeInUse` searches for the table under another name. That fails for the missing namespace, which counts as a table
that cannot be read, so the files are kept.

## What was considered
No fix was tried. It would delete more files, and there was no time left for anyone to try to break that.
