# A job that ran while the clock was behind lost its key at the next failover

- **Harm:** lost data
- **Found by:** an independent tester (a model), core and promises
- **Test:** `HistoryTest.aJobThatRanWhileTheClockWasBehindIsStillAmongTheNewest`

## How it showed

With over 10,000 jobs of history, a keyed append ran under a clock that was 35 days behind. The next leader removed it at once, and the same key appended again.

## Cause

A new leader ordered the history by the times of the ends, so that job was both the oldest and expired. The fix of `history-evicts-keys` had brought that order; 0.2.0 went by number.

## Fix

An end counts as no earlier than any submission with a lower number. Going by number alone would make a long job old as soon as it ended.

A job that was dated ahead now holds back the expiry of those after it, also after a failover. They are only kept longer, and the history's budget still bounds them:
`HistoryTest.aJobFromTheFutureKeepsNoHistoryBeyondItsBudget`.
