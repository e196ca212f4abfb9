# A worker's short pause failed its job as DISK_FULL, if the other disks were full

- **Harm:** a job fails for no fault of its own
- **Found by:** an independent tester (a model), testing the core
- **Test:** `WhoseFaultTest.theOneWorkerWithRoomHasAMinuteToComeBack`, `aJobThatFitsNowhereFailsBesideAWorkerThatKeepsRestarting`

## How it showed
One of two disks was full, and the job had a long task on the other worker. That was paused for 8 s, and the job failed at once.

## Cause
The minute for which a job must fit nowhere began at its first failure on the full disk, and ran on while it was at work elsewhere.

## Fix
The minute does not run while one of the job's tasks has been at work for 30 s on a worker that it has not found full.

The first fix, eef3b75f, held the minute back while the pool was depleted. Another tester (a model) showed that it missed a drain,
and that a job which fitted nowhere never ended beside a worker that restarted every 25 s.
