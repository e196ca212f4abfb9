# A throttled output failed its job as DISK_FULL, if one worker's disk was full

- **Harm:** a job fails for no fault of its own
- **Found by:** an independent tester (a model), testing the core
- **Test:** `WhoseFaultTest.aFullDiskThatNeverGetsAsFarAsTheStoreDoesNotShowThatTheOthersAreCutOff`

## How it showed
Another program had filled one worker's disk, and the store throttled every part for 75 s. The job "did not fit, even alone".

## Cause
The fix of [a job that never failed beside a cut-off worker](too-large-beside-cut-off-worker.md) took the full worker's lack of
failures at the store for proof that the store served it. Its uploads failed as they fetched their blocks, and never called the store.

## Fix
Only a scan with no other input is such proof, since all that it writes came from the store. The cost is
[an open bug](too-large-join-waits-for-cut-off-worker.md).

The first test used an upload, and failed for another reason: an upload that takes no part for a minute is begun anew.
