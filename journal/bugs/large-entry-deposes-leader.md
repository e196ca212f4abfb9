# A large entry on a slow link between coordinators still deposes leaders

- **Harm:** never ends
- **Found by:** the author of [an earlier fix](slow-link-between-coordinators.md)
- **Test:** `FailoverTest.aLargeEntryOnASlowLinkCostsNoLeader`, expected to fail
- **Open:** no fix was built

## How it showed
Three coordinators ran on a busy machine, with `tc` shaping what reached their Raft ports. Each case was run twice.

| Link | Parameters in the submission | Outcome | New leaders |
|---|---|---|---|
| 600 kbit/s for all, 50 ms of queue | 0.9 MB | Not accepted in the client's 60 s | 5, 6 |
| 600 kbit/s for each, 400 ms of queue | 0.9 MB | Succeeded in 24 s, 12 s | 2, 0 |
| 600 kbit/s for all, 50 ms of queue | 0.2 MB | Succeeded in 5 s | 0 |
| 100 Mbit/s for all, 50 ms of queue | 0.9 MB | Succeeded in 2 s, 1 s | 0 |

## Cause
Raft itself ends these terms, not the wait that `Crossings` lengthens. Heartbeats share the link with the entry, and a second without one starts an election. The client then sends the job to the next leader.
The test holds heartbeats behind one entry for each follower. On the real link they may be lost as well as late; packets were not traced.

## Fix
None. A longer wait for heartbeats would slow every failover. Pacing an entry, or cutting it into small ones, changes the log's transport or its format.
