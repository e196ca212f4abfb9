# A follower that catches up on a slow link deposes the leader

- **Harm:** pool down
- **Found by:** an independent tester (a model)
- **Test:** `RatisSettingsTest.whatTwoFollowersLetALeaderSendCrossesASlowLinkBeforeAnElection`

## How it showed

The Raft ports shared 600 kbit/s. A follower that had missed a submission of 0.9 MB was started again, and the leader fell.

## Cause

[Fragments](large-entry-deposes-leader.md) pace only new batches. A follower that catches up gets up to 4 MiB in one append, which holds up heartbeats.
And fragments double during a link's burst, such as 256 KB, and are too large after it.

## Fix

The limit is now on the wire, whatever is sent: a follower's HTTP/2 window is 16 KiB, where it was 1 MiB. Only one append is outstanding, since Ratis's thread for heartbeats would wait to send a second.
Snapshots go in chunks of that size. The old test judged the size of an append, which no longer matters. The new one reads the window that a real server announces, and runs no election.
Smaller appends were no way out: Ratis has one limit for appends and entries, and 0.4.0's logs have entries of megabytes.

Three coordinators ran on a busy machine, with `tbf` at 600 kbit/s before their Raft ports, and a submission of 0.9 MB. Each case was run once.

| Case | Burst, queue | New leaders, and seconds, before | After |
|---|---|---|---|
| All are up | 256 KB, 2 s | 1, 29 | 0, 32 |
| All are up | 256 KB, 50 ms | 0, 21 | 0, 25 |
| One catches up | 16 KB, 2 s | 0, 20 | 0, 35 |
| One catches up | 256 KB, 400 ms | 0, 20 | 0, 28 |
| One catches up | 256 KB, 5 s | 0, 39 | 0, 22 |
| One gets a snapshot of 9 MB | 16 KB, 400 ms | 0, 141 | 0, 141 |

The first run before the fix had TCP's BBR, and all others CUBIC. So the burst was shown, but the tester's fall during a catch-up was not, and its script was no longer at hand.
The cost is at most 16 KiB to each follower in a round trip: 16 MB/s at 1 ms, and 0.5 MB/s at 30 ms.

A snapshot does not time out behind that window: Ratis 3.3 multiplies a chunk's timeout by the eight that may be under way. One of 384 KiB crossed a relay of 32 KiB/s.
