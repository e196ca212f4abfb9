# `drain --wait` exited with 0 while the worker held the only copy of needed runs

- **Harm:** misleads
- **Found by:** an independent tester (a model), commits
- **Test:** `DrainingTest.aWorkerIsNotDrainedWhileItHoldsRunsOfAJobWhosePlanIsUnread`, `DrainingTest.aWorkerIsNotDrainedWhileANewLeaderWaitsForTheOthers`, `DrainingTest.aWorkerThatDiesWithRunsOfAnUnreadPlanHasNotStoppedAfterADrain`, `RosterTest.aWorkersTimeToReturnCountsFromWhenTheLeaderBeginsToListen`, `OperatingTest.aCommandFailsIfItDidNotDoWhatItSays`

## How it showed
A new leader took 15 s to load a plan, and a waiting `drain` exited with 0: at first in some of 30 calls, and after the first fix in all.

## Cause
At first, a worker's ten seconds to return counted from the election, though the leader heard none until its plans were loaded. It was called
down for some milliseconds, and the command took `down` for drained.

That was fixed, and this file said so. But the fix of `one-plan-stops-all` has a leader hear workers before it has every plan. It keeps their
runs aside, where a drain did not count them. Nor did it count those of a job that still waits for the other workers' reports, as no run is yet known to be needed.

## Fix
The time counts from when the leader listens. The command succeeds only for a worker that was drained, and exits with 1 once it
has been down for 15 s without that.

A worker with runs whose need is undecided is not drained, and is lost and not stopped if it goes. A drain is judged after a step's changes
have been followed through the lineage. So a plan that cannot be read holds up the drain of its runs' holders.
