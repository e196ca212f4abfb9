# A job does not show the loss of a worker that died with the leader

- **Harm:** misleads
- **Found by:** an independent tester (a model), in a browser
- **Test:** `TrueFiguresTest.aJobShowsTheLossOfAWorkerThatDiedWithTheLeader`
- **Open:** not tried, for lack of time

## How it showed

A worker and the leader were killed at once. The job showed no loss. If the worker was restarted at once, no page did.

## Cause

Which jobs a worker holds is known only to the leader that died. `Roster` takes a restarted worker for the old one.

## Fix

None. It needs each job's workers in the log, and their incarnations. The work that is redone is counted.
