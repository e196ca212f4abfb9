# A job kept its turn at the disks while the leader could not open or complete its upload

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to the scheduler
- **Test:** `DiskTurnsTest.aJobThatOnlyWaitsForTheLeaderLosesItsTurn`, `DiskTurnsTest.aJobWhoseUploadsAreDroppedOneAfterAnotherLosesItsTurn`

## How it showed
The store throttled all writes under one job's output. A job with another prefix waited for its turn for as long as that lasted.

## Cause
Only failed tasks took a turn away. The scheduler hears nothing of the leader's own calls.

## Fix
A job loses its turn once it has had no work left for 30 s, whatever it waits for, so a catalog that is away and a call that hangs count
too. Uploading again does not restart that clock. A job whose next stage takes over 30 s to plan may have to make its runs again.
