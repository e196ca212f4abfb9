# A job that lost the race to create a table ended as `OUTCOME_UNKNOWN`

- **Harm:** misleads
- **Found by:** the fault check
- **Test:** `TableCommitTest.aRaceToCreateThatThePoolsOwnJobWonLeavesNoDoubt`, `CatalogCommitTest.aLostRaceToCreateLeavesNoDoubtAfterEveryDiskIsLost`

## How it showed
Two jobs were committing to one new table when every coordinator lost its disk. The loser ended as `OUTCOME_UNKNOWN`, and its files stayed, though nobody had dropped anything.

## Cause
The [fix for rebuilt tables](restored-append-doubles-rebuilt-table.md) took any manifest list of the job's whose parent is not in the table for a commit to a dropped one. A lost try at a creation has no parent.

## Fix
The pool's log tells the two apart where [the winner is its own job, and pinned its input in time](../restores.md#a-winner-or-a-rebuilder). If an outsider won, the outcome is rightly unknown.

## What is still open
Today's rule gives a false doubt that needs no restore. A job decides to commit while there is no table. Another of the pool's jobs then pins and creates it, and the first one's append gets no reply or a 503.
It ends as `OUTCOME_UNKNOWN`, though it never published a table. No rows are lost or doubled. `TableCommitTest.theLoserOfARaceToCreateTriesAgainAfterALostRequest` shows it, and so did a pool with a REST catalog.

`CommitEvidence.weigh` finds `MAY_BE_REBUILT` for any doubt of a job that saw no table, even a doubt about an append to the winner's. `CreationRace.isLostTo` then asks that the winner pinned before the loser's decision to commit,
whether or not a try could have created the table. With a winner that pinned before that decision, the loser appends. A fix could count only tries that may have created the table; that has not been tried.

## Why it stayed open in 0.3.0
At a path, a list with no parent was no longer counted (de0883e7), since a drop there takes the list with it. A tester then deleted only a table's versions, rebuilt it
and restored a backup, and the job added its rows twice. That is worse than this bug, so the change was undone.

In a catalog, asking also for a version of another table in the folder was built, and added a job's rows twice in `RestoredCatalogJobsTest`: a catalog
need not keep its versions there. Comparing times would not do either, as either job may have written its list first.

Nothing that the job writes can mend it. In one history its creation is lost on the way, and another writer creates the table. In the other it lands, the leader stops before its next call,
and someone deletes the versions and rebuilds the table from the job's rows. The job has made the same calls in both, and left the same files. The first should go on, and the second would add its rows twice.
So a marker that is written before the try, and deleted once the commit is seen, was not built: it would turn this false doubt into that wrong answer.
