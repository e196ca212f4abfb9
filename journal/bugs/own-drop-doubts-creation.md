# A creation in a REST catalog ends as `OUTCOME_UNKNOWN` if another job drops it at once

- **Harm:** an unjust failure, and a false statement that a reply was lost
- **Found by:** an independent tester (a model), with the promises
- **Test:** `CatalogKnownIssuesTest.aCreationSucceedsThoughAnotherJobTakesItAwayAtOnce`, expected to fail
- **Open:** as `own-drop-doubts-creation`. 0.4.0 has it too

## How it showed
The reply to the rename that publishes a new table, view or function was slow. Another job of the pool dropped or renamed it meanwhile.
The creator was in doubt, though its 204 had arrived. An `INSERT` survives the same, and `CREATE TABLE AS` survives a rename.

## Cause
`NewEntry.publish` takes only a look as proof, since a gateway may answer in the catalog's place. For a new table `CommitEvidence` reads
no note of a drop in a REST catalog, though the noted UUID would find one. `RestView` and `DefinitionCommit` look only at the name.

## What was considered
No fix was tried. Reading the drop's note in `CommitEvidence` would mend one shape of seven. All would take one search by UUID that
the three kinds of creation share, and a mistake there reports a table that was never published as made.
