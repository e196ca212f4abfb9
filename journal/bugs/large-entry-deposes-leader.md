# A large entry on a slow link between coordinators still deposes leaders

- **Harm:** never ends
- **Found by:** the author of [an earlier fix](slow-link-between-coordinators.md)
- **Test:** `FailoverTest.aLargeEntryOnASlowLinkCostsNoLeader` and `aLeaderThatFallsWithinALargeEntryLeavesOneWholeJob`, `FragmentsTest`, `RaftNodeTest`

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

A batch of over 16 KiB is logged in fragments, each committed before the next is sent. The first has 2 KiB. They double up to 128 KiB while they take little longer than the quickest, so a slow link keeps them small and a slow disk does not.
Members join them, drop those of an earlier term, and take no snapshot within a batch. Each fragment has the 6 s of any entry, which replaces `Crossings`.

| Option | Why not |
|---|---|
| A longer wait for heartbeats | It slows every failover |
| Fragments of one small size | A megabyte would take over a hundred syncs on any link |
| Keeping the size from batch to batch | A link that has become slow would cost a leader |
| Fragments above 8 KiB | Built first. It tripled the entries of a test's 10 KB batches |

The cost is 14 commits for a megabyte on a quick link, in place of one, and a new kind of entry in the log.
The old test held up only requests of over 75 KB, and there are none now. Its replacement charges every byte, on one link for both followers.
The runs in the table above were not repeated, because the kernel at hand had no `prio` queue to pick out Raft's ports. So lost packets have not been tried, and a follower that catches up still gets up to 4 MiB at once.
