# A job that lost the race to create a table ended as `OUTCOME_UNKNOWN`

- **Harm:** misleads
- **Found by:** the fault check
- **Test:** `TableCommitTest.aLostRaceToCreateLeavesNoDoubtAfterANewGeneration`

## How it showed
Two jobs were committing to one new table when every coordinator lost its disk. The loser ended as `OUTCOME_UNKNOWN`, and its files stayed, though nobody had dropped anything.

## Cause
The [fix for rebuilt tables](restored-append-doubles-rebuilt-table.md) took any manifest list of the job's whose parent is not in the table for a commit to a dropped one. A lost try at a creation has no parent.

## Fix
Such a list counts only if the folder also has a version of another table, as a drop that keeps files leaves. Comparing times would not do: either job may have written its list first.
If someone deletes only the dropped table's versions, and keeps the job's lists and data, the job writes again after a restore, as it does when all its files have gone.
