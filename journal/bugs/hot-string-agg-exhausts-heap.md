# A hot `string_agg` beside another aggregate killed a small worker

- **Harm:** never ends
- **Found by:** an independent tester (a model), answers
- **Test:** `SpillTest.aLongBlockIsReservedWhileItIsRead`, `GreedyQueriesTest.aHotStringAggRunsOrIsRefused`; `scripts/check-known-issues hot-string-agg-exhausts-heap`

## How it showed

`avg` beside a `string_agg` of 8 MB killed a worker of 384 MB.

## Cause

The hot group is spilled again at each depth. A heap dump showed that every depth kept its closed reader's buffer, of 16 MiB and
unreserved, while the next copied the state again.

## Fix

A reader reserves a long block, and lets go of it when it is closed. A group's values are sorted as plain numbers, and its arrays
[ask the heap](long-values-aggregate-exhausts-heap.md) before they grow.

Two guesses had failed before the dump. Sorting without boxes made no difference alone. Foreseeing the growth of the text made it worse,
probably since it spilled at more depths.
