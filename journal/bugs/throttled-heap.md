# A job beside a throttled upload killed a small worker

- **Harm:** never ends
- **Found by:** the promise check
- **Test:** `HeapTest.arraysThatNobodyCountsFailTheTaskAndNotTheProcess`; `scripts/check-known-issues throttled-heap`

## How it showed

The store throttled one job's parts. A large aggregation then killed their worker of 256 MB.

## Cause

Not confirmed. Waiting uploads keep their parts, whole chunks are copied with nothing reserved, and a full pool leaves such a worker's old generation no room for the JVM's own 15 MiB.

## Fix

Those copies and all reservations [ask the heap](long-values-aggregate-exhausts-heap.md), so the aggregation spills when it is short.
Reading spilled parts in small blocks, and foreseeing the growth of text, had not been enough.
