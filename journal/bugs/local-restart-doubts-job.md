# With a local state, a restart puts a job in doubt

- **Harm:** an unjust failure
- **Found by:** the author of the fix
- **Test:** `CancelAfterRestartTest.afterARestartOrAChangeOfLeaderItLeavesNoDoubt`
- **Open**

## How it showed

After a plain restart a job ended as `OUTCOME_UNKNOWN` if its table at a path had been made or dropped meanwhile, or if it was cancelled while its output was out of reach.

## Cause

Its [trail](../trails.md) lay beside `state`, and so could have been put back with that.

## Fix

The trail lies above the output, and vouches for it. At first a local one vouched for any output. A tester put the folder above the pool's back, and a script overwrote a newer table elsewhere.
So it vouches only for what its folder holds, and any other output gets a copy of the trail above it. A bucket whose top refuses is tried further down.

**What is left** is a store that refuses the trail everywhere for 5 s at the submission, and a reader that deletes it. So is a cancellation while that whole store is out of reach. Two histories then leave the same bytes in all that the pool can reach:

1. The machine is restarted while the job waits. The job is cancelled, and must say that it published nothing. Or someone makes its table, and it must append.
2. The job publishes, and someone may rebuild its table from those rows. An image of the machine is put back. The job must say neither.

Only a third store could tell them apart, and every commit would then [wait for that](trail-holds-up-job.md).

## Fix, after 0.5.0

[One mark](../one-mark.md) replaced trails. A state at or past the mark is a restart, after which no job proves anything.
