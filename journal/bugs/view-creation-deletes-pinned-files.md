# A `CREATE VIEW` during the `DROP TABLE` of its name failed the table's readers

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model); the second case by the author of the fix
- **Test:** `DroppedTablesTest.soItDoesIfAnotherStatementFindsTheDropUnfinished`, `aSweepLeavesWhatALaterDropHasSpared`

## How it showed
In a warehouse, jobs that had pinned the table failed as `INPUT_CHANGED`, though [a drop spares their files](drop-fails-reader.md).

## Cause
Files were deleted by a statement that did not know their readers. The view's creator found the tombstone, and finished the drop as if no job ran.
And a drop's sweep took the spared files of every table that the folder had had, though a later table's readers may be another leader's or another pool's.

## Fix
Only a table's dropper deletes its data files. Any other statement that finishes the drop lists them all as spared. The lists are named by the table's UUID, and a sweep takes only its own.
If the dropper never comes back, as when `reference` is killed, those files stay.

Giving the creator its own pool's readers was not chosen, since it may run in another pool than they do.
