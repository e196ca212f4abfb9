# A change of the coordinators' list left the loser of a race in doubt

- **Harm:** misleads
- **Found by:** an independent tester (a model), checking the promises under faults
- **Test:** `TableCommitTest.aRaceToCreateThatThePoolsOwnJobWonLeavesNoDoubt`

## How it showed
Two jobs raced to create a table. Two coordinators were added while the only old one was paused, and the loser ended as `OUTCOME_UNKNOWN`.

## Cause
No member of the new generation had run in the last, so it passed for a restore. The loser's manifests then [passed for those of a rebuilt table](lost-creation-race-unknown.md).

## Fix
Such a start still counts as cold, but the log shows that the winner is [the pool's own job](../restores.md), so the loser goes on.
