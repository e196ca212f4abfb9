# A join that fits nowhere waits for a worker that is cut off from the store

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to the scheduler
- **Test:** `WhoseFaultTest.aJoinThatFitsNowhereFailsBesideAWorkerThatIsCutOffFromTheStore`

## How it showed
A scan that was joined to a small table filled the disks of all workers but one, which could not reach the store. It still ran after 200 s, as in 0.2.0.

## Cause
[Only a scan with no other input](throttle-beside-full-disk-fails-job.md) shows that the store serves the full workers. One with a join may have
found its disk full as it fetched the small table.

## Fix
Counting every task failed sound jobs while the store was throttled. But heartbeats already say how much each stage has read from the store.
A full worker now counts as served if it has lately read for the stage that failed.
