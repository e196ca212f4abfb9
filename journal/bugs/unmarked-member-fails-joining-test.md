# A test wiped a member that the witness had never seen

- **Harm:** a test that failed now and then
- **Found by:** `JoiningTest.aGenerationThatBeginsFromAnOlderStateErasesNoDisk`, in CI
- **Test:** `JoiningTest.anEmptyDiskThatTheOlderStateNeverSawCatchesUpFromTheOthers`

## How it showed
After a restore of an older state and a wipe of `c0`, `c1` started, where the test wanted a refusal. The output did not say more.

## Cause
An empty disk begins a new generation only if the witness has a mark for that member. A job is confirmed by two of the three, so
a member that is slow at first has no mark in a backup that is taken just then. It joins the old generation, nobody is refused,
and the intact disks bring the state up to date. That loses nothing if both are whole. I first wrote that it never does, and a
reviewer [showed otherwise](unmarked-disk-erases-log.md).

This is inferred. Keeping `c0` away until the first job was confirmed gave the same failure on the same line. Left to chance,
all three members had a mark in 60 of 60 pools.

## Fix
The test had not made sure of its premise. `TestCluster.awaitMark` does, here and in the two other tests that wipe a follower and
need a new generation of it. No assertion changed. With `c0` kept away at first, the test now passes. The new test holds the other
history to losing no job. A wiped leader needs no wait, since Ratis commits only what the leader has flushed.
