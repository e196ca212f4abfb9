# One unreadable plan stopped all scheduling

- **Harm:** pool down
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `OneJobsTroubleTest.aPlanThatCannotBeReadHoldsUpOnlyItsJobWhoseRunsAreKept`

## How it showed

After a change of leader the store throttled one job's plan, and no job ran.

## Cause

The scheduler deletes runs that it has no stage for, so it was started only once every plan had been read.

## Fix

It starts after 5 s at most, and is told which jobs are still loading. `Adoption` keeps what workers hold of those, and of any shared stage, until they come or end. Such a job's running tasks are cancelled and done again.
