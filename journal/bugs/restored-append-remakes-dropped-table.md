# After a restore, an append to a table that had come and gone was made again

- **Harm:** doubled rows
- **Found by:** an independent tester (a model), of the part "core"
- **Test:** `RestoredJobTest.norAnAppendToAYoungerTableWhoseDropHasLeftItsManifests`

## How it showed

Two appends to a new table of a REST catalog waited at a backup. Both succeeded, and the table was dropped. After the restore, the one that had not created it added its rows again.

## Cause

Its trail showed the commit, but its leftover manifests passed for proof that this had not landed. A catalog's drop deletes none.

## Fix

A job that had found no table, and has announced a commit, goes on only if its [list of sent commits](../restores.md#the-list-of-sent-commits) is there and harmless. So one whose forgotten commit never landed may end as `OUTCOME_UNKNOWN`.
