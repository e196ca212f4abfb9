# Many listings at once filled the leader's heap

- **Harm:** pool down
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `HeapBudgetTest.anyNumberOfLeasesGrowAtOnceWithinTheBoundAndAllEnd`, `S3ListingTest.aListingStopsAtThePageThatItHasNoRoomFor`

## How it showed

300 jobs of 30 teams, each with three tables of 100,000 files, were released at once.

## Cause

Short listings were bounded for each team only, and a listed table counted for nothing while its job's others waited.

## Fix

Each job has one lease of `HeapBudget`, from its first page until it is planned. Leases share a sixth of the heap, and one at
a time may grow beyond that, so none waits for ever. A table gives up its turn to list while it waits for room. Such a
burst is now pinned a few jobs at a time.
