# A healthy worker was blamed for ever for another's hung disk

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `HungDiskTest`, `StuckWorkTest.aHolderThatFailsEveryFetchSlowlyLosesItsRuns`

## How it showed
A disk with needed runs stopped answering, and the job never ended.

## Cause
A fetch from it fails after 120 s, but the holder was blamed only for two failures within 60 s.

## Fix
The third failure to fetch one stage from a holder blames it, however far apart they are. That alone took about six minutes.

So a worker also times its reads for peers. While one has been with the disk for 40 s, it answers no leader, which works round it as round any silent
worker and deletes nothing. A disk that answers after all has twice as long the next time. The directed case then took 76 s, in one run.
