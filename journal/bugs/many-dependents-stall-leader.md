# Many dependents stalled the leader's loop for minutes

- **Harm:** pool down
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `OneJobsTroubleTest.theEndOfOneUpstreamJobDoesNotLookAtAllTheOthers`

## How it showed

6,000 jobs came after the same 256, and nothing was answered as those ended.

## Cause

Each end placed every dependent again, with a search of a list for each pair.

## Fix

A job is linked once, and counts what it still waits for. Deadlines pass upstream once a step, the latest job first. Forecasts are kept longer where there are many links.
