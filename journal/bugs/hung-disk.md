# A healthy worker was blamed for ever for another's hung disk

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `StuckWorkTest.aHolderThatFailsEveryFetchSlowlyLosesItsRuns`

## How it showed
A disk with needed runs stopped answering, and the job never ended.

## Cause
A fetch from it fails after 120 s, but the holder was blamed only for two failures within 60 s.

## Fix
The third failure to fetch one stage from a holder blames it, however far apart they are. That takes about six minutes. A worker
that timed its own disk calls would be quicker, and was not built.
