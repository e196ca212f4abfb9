# Progress fell to nothing at a failover, and no worker was said to be up

- **Harm:** misleads
- **Found by:** an independent tester (a model), in a browser
- **Test:** `TrueFiguresTest.aFailoverThatLosesNoWorkKeepsTheProgress`, `TrueFiguresTest.aFailoverAtAnyMomentTakesBackNoFigure`, `TrueFiguresTest.workersThatHaveYetToFindANewLeaderAreNotSaidToBeDown`

## How it showed
Progress went 62, 0, 62, 34, 75%, beside "Waiting for workers to join" or a red "No worker is up".

## Cause
The new leader gave figures before it had heard from the workers, and then weighed stages by the planner's costs.

## Fix
Progress is logged, in at most one small entry for a job in a second. A first fix still showed the live figure, and 47% became 25% in one real run.
Now the witnessed one is shown, which is about a second old, and a new leader goes below it only after a loss. Workers that have yet to report are said to be so, in amber.
