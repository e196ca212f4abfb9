# A store that was only full failed reads, and had workers set aside

- **Harm:** misleads
- **Found by:** a night on 220 machines
- **Test:** `S3FaultsTest.aFullStoreFailsNoCallAsLongAsItServesSome`, `StoreBlameTest.aWorkerThatAloneIsThrottledIsNotSetAside`

## How it showed

One of 22 stores turned most requests away with 429. Scans stood still for seconds at a time, and dozens of workers got no work.

## Cause

A read was given up after eight refusals. Its task failed, which paused the job and counted against the worker.

## Fix

[Repeats are paced, and fail only where nothing is served](../full-stores.md).
