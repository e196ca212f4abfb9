# A job that lost the race to create a table ended as `OUTCOME_UNKNOWN`

- **Harm:** misleads
- **Found by:** the fault check
- **Test:** `TableCommitTest.aRaceToCreateThatThePoolsOwnJobWonLeavesNoDoubt`, `theLoserOfARaceToCreateTriesAgainAfterALostRequest`, `CatalogCommitTest.aLaterJobsWinLeavesNoDoubtWhicheverRequestIsLost`

## How it showed
Two jobs were committing to one new table when every coordinator lost its disk. The loser ended as `OUTCOME_UNKNOWN`, and its files stayed, though nobody had dropped anything.

## Cause
The [fix for rebuilt tables](restored-append-doubles-rebuilt-table.md) took any manifest list of the job's whose parent is not in the table for a commit to a dropped one. A lost try at a creation has no parent.

## Fix
The pool's log tells the two apart where [the winner is its own job, and pinned its input in time](../restores.md#a-winner-or-a-rebuilder).

That left a winner that pinned after the loser's decision to commit, where any lost request or failover still gave a false doubt. The loser's [list of sent commits](../restores.md#the-list-of-sent-commits) covers that, whoever won.

## Why it stayed open in 0.3.0
At a path, a list with no parent was no longer counted (de0883e7), since a drop there takes the list with it. A tester then deleted only a table's versions, rebuilt it
and restored a backup, and the job added its rows twice. That is worse than this bug, so the change was undone.

In a catalog, asking also for a version of another table in the folder was built, and added a job's rows twice in `RestoredCatalogJobsTest`: a catalog
need not keep its versions there. Comparing times would not do either, as either job may have written its list first.

Nothing that the job writes can mend it. In one history its creation is lost on the way, and another writer creates the table. In the other it lands, the leader stops before its next call,
and someone deletes the versions and rebuilds the table from the job's rows. The job has made the same calls in both, and left the same files. The first should go on, and the second would add its rows twice.
So a marker that is written before the try, and deleted once the commit is seen, was not built: it would turn this false doubt into that wrong answer.
