# A join that fits nowhere waits for a worker that is cut off from the store

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to the scheduler
- **Test:** `WhoseFaultTest.aJoinThatFitsNowhereFailsBesideAWorkerThatIsCutOffFromTheStore`, expected to fail
- **Open**

## How it showed
A scan that was joined to a small table filled the disks of all workers but one, which could not reach the store. It still ran after 200 s, as in 0.2.0.

## Cause
[Only a scan with no other input](throttle-beside-full-disk-fails-job.md) shows that the store serves the full workers. One with a join may have
found its disk full as it fetched the small table.

## Fix
None: it is open. Counting every task failed sound jobs while the store was throttled, which is worse than a wait that ends with the cut.
A task's report of failure would have to say that it had read from the store.
