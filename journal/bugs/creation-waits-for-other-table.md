# After a failover, a creation waited for an unrelated table

- **Harm:** a hang
- **Found by:** an independent tester (a model), of the operator's tools
- **Test:** `ScriptsInCatalogTest.aCreationThatIsStillUnpublishedAsksForNoOtherTable`

## How it showed
In a REST catalog, the leader died as a `CREATE TABLE AS` committed. The next one loaded every table of the catalog, and waited as long as one of them gave an error.

## Cause
A job in doubt that had found no table always searched for a renamed one with its rows.

## Fix
It first reads its list of sent commits. If each went to the table that has the name, or to one that was never published, there is nothing to search for.

`CatalogCommitTest.aLostCreationWaitsForACatalogThatCannotBeSearched` demanded that wait. It now deletes the list first, and asserts the same.
