# A split that drew the kernel's out-of-memory killer was tried for ever

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `BlameTest.aSplitThatDrawsTheMemoryKillerFailsItsJob`, `MachineFaultTest.aWorkerThatPassesItsMemorySaysSoInEachSession`, `MemoryWatchTest`

## How it showed
In the directed case `memory-killer`, a worker was killed at each try of one split, and the job never ended.

## Cause
Only a crash that a worker reports counts against a split, and a killed process reports nothing. That rested on no worker ever passing `--memory`.

## Fix
A busy worker reads its anonymous memory every 10 ms, and tells the leader while it is a twentieth over its setting. The kernel kills it at
a ninth over, at the earliest. A death in that state counts as a reported crash, so three alone fail the job. A warning that comes too late costs one more try.
With the old reader of zstd, that case's job then failed with the reason after three kills, in one run.

The cgroup's count of kills was not used: a service manager makes a new cgroup at each restart. Protocol 5 gains `OverMemory`. The cost of the reads was not measured.
