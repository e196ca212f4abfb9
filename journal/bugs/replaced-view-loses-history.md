# A replacement cut a view's history to one version

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the manual
- **Test:** `ViewMeaningsTest.aReplacementKeepsAnotherEnginesHistory`, and the two after it

## How it showed
In a REST catalog, `CREATE OR REPLACE VIEW` removed the earlier versions of another engine's view, and that engine's later replacements kept none either.

## Cause
Daybreak set `version.history.num-entries` to 1. A request can require only a view's UUID, so a version that had gone was its only fence against a late copy.

## Fix
A replacement leaves that property as it is. Two refusals together stop a late copy: Iceberg's library will not make a version current as the last added if it already has it, and the request first names
the version that it saw, which leaves the history before its own does. Only Iceberg's own server was tried. A catalog that takes the same version twice would let a late copy undo a later replacement.

Two replacements of such a view no longer exclude each other. So each lists the names of its own settings, and a version with a job's id counts as its receipt.
A view that Daybreak creates still keeps one version unless it asks for more, since only that also fences a change of properties.

Adding the whole history again under new ids, with the property at 1, would have kept that fence. But ids are what a rollback names, and the other engine's next replacement would still have cut it.
