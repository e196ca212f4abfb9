# A job's and the pool's slot time fell

- **Harm:** misleads
- **Found by:** an independent tester (a model), in a browser
- **Test:** `TrueFiguresTest.aJobsSlotTimeDoesNotFallWhenATaskReportsLessThanItWasSeenToHold`, `TrueFiguresTest.thePoolsSlotTimeDoesNotFallAtAFailover`, `TrueFiguresTest.anIdlePoolsSlotTimeDoesNotFallAtAFailover`
- **Open:** with no job unfinished, the pool still shows figures that are not yet logged (`idle-pools-slot-time-falls`)

## How it showed

The promise check noted `SLOT_TIME_FELL`.

## Cause

A running task counts by the leader's clock, and its worker's lower figure replaced that. The pool's figure was shown before it was logged.

## Fix

A stage's slot time never goes below what was logged, so it can exceed what workers measured. While any job is unfinished, the pool shows what is logged, up to a second old.
