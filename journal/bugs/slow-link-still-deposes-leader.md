# A follower that catches up on a slow link deposes the leader

- **Harm:** pool down
- **Found by:** an independent tester (a model)
- **Test:** `RatisSettingsTest.anAppendToAFollowerThatCatchesUpCrossesASlowLinkBeforeAnElection`, expected to fail
- **Open**

## How it showed

The Raft ports shared 600 kbit/s. A follower that had missed a submission of 0.9 MB was started again, and the leader fell.

## Cause

[Fragments](large-entry-deposes-leader.md) pace only new batches. A follower that catches up gets up to 4 MiB in one append, which holds up heartbeats.

## Fix

None was tried. The test checks the cause in Ratis's settings, and runs no election.
The tester's script has a second shape, which has no test: fragments double during a link's burst of 256 KB, and are too large after it.
