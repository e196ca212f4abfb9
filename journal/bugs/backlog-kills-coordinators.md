# Queued jobs filled the coordinators' heaps

- **Harm:** pool down
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `LogRoomTest.unfinishedJobsHaveABudgetForEachTeamAndOneForThePool`

## How it showed

One team queued jobs of 1 MB behind a slow one, until every coordinator died at each replay.

## Cause

Unfinished jobs were counted, and their bytes were not. A snapshot was also held whole, and more than once, as it was written or read.

## Fix

`LogRoom` counts their `Footprint` as each batch is formed, by team and for the pool. The log's own verdicts are unchanged, so nothing acknowledged is refused. Encoded size was no use as a measure: a map of short names takes twenty times that on the heap. `Stored` streams, at the cost of inflating twice, so that its checksum is still checked first.
