# A column that the catalog masks was read unmasked

- **Harm:** wrong answer, and a leak
- **Found by:** an independent tester (a model), in a review of 0.3.0
- **Test:** `CatalogCommitTest.aTableThatTheCatalogRestrictsIsNotRead`

## How it showed
A catalog gave a table with `read-restrictions`, or with `scan-planning-mode=server`. Jobs read its files as they were.

## Cause
Only the reply's metadata was used. Iceberg's library drops `read-restrictions` as it parses.

## Fix
`LoadedTable` keeps both, and a job that reads such a table is refused. Any rule counts, known or not, unless it is empty or `true`.
