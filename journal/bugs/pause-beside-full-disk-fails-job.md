# A worker's short pause failed its job as DISK_FULL, if the other disks were full

- **Harm:** a job fails for no fault of its own
- **Found by:** an independent tester (a model), testing the core
- **Test:** `WhoseFaultTest.theOneWorkerWithRoomHasAMinuteToComeBack`

## How it showed
One of two disks was full, and the job had a long task on the other worker. That was paused for 8 s, and the job failed at once.

## Cause
The minute for which a job must fit nowhere began at its first failure on the full disk, and ran on while it was at work elsewhere.

## Fix
While the pool is depleted, at most half of the minute counts as gone. So it ends a minute after the loss at the soonest.
Asking only that the pool is not depleted would have given 30 s. The cost: in a small pool that loses a worker every minute, a job
that fits nowhere keeps waiting.
