# A window over 1,000 large, even partitions needed more than 2,000 stages

- **Harm:** never ends
- **Found by:** an independent tester (a model), core
- **Test:** `CutWindowsTest.aThousandEvenPartitionsAreNotCut`

## How it showed

The job failed after its scan. The same rows in 20 partitions succeeded.

## Cause

Every large partition counted as hot, and got stages of its own.

## Fix

A window cuts at most 128 partitions, those that are twice the size of its 129th largest. A job that has had 500 stages cuts no more, which also bounds windows within windows. Over 128 even partitions each stay on one slot, even on a pool with more slots.
