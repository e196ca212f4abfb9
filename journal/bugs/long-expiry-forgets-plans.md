# An expiry that took over five minutes could forget a job's plan

- **Harm:** an unjust failure
- **Found by:** reading the code. It has not been shown on a pool
- **Test:** `RecentPlansTest.aLongDeletionKnowsEveryPlanThatWasMadeMeanwhile`

## Cause
An expiry, a drop or a sweep spared the files of the plans that the log had when its call was made, and of those that `RecentPlans` had kept in the last five minutes.
If the call took longer, a job that was planned just after its start was in neither. Files that the job still read could then be deleted, and it failed.

## Fix
Each such call opens a watch, which has the recent plans and gains every later one until the call ends. It costs a copy of that map for each change of the catalog, and the plans' memory for as long as the call runs.
Keeping all plans while any call is under way was not chosen: calls that overlap would never let one go, and would spare the files of jobs that had long ended.
