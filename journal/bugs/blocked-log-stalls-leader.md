# A reader of standard error that stopped also stopped the leader

- **Harm:** pool down
- **Found by:** an independent tester (a model), leads
- **Test:** `LogStreamTest.aReaderThatStopsHoldsUpNoWriterAndIsToldWhatItMissed`, `FailoverTest.aLeaderWhoseLoopStandsStillHandsOver`

## How it showed

After about 450 jobs the pipe was full, and the pool took no more.

## Cause

The loop logged straight to the pipe, and nothing watched it.

## Fix

Every node logs through `LogStream`, which waits for a tenth of the time at most, queues 1 MiB, and then drops lines and says so. A leader whose step takes over 20 s hands over.
