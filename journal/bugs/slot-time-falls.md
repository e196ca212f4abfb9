# A job's and the pool's slot time fell

- **Harm:** misleads
- **Found by:** an independent tester (a model), in a browser
- **Test:** `TrueFiguresTest.aJobsSlotTimeDoesNotFallWhenATaskReportsLessThanItWasSeenToHold`, `TrueFiguresTest.anIdlePoolsSlotTimeDoesNotFallAtAFailover`, `TrueFiguresTest.aFailoverAtAnyMomentOfAJobsLifeLowersNoSlotTime`

## How it showed
The promise check noted `SLOT_TIME_FELL`.

## Cause
A running task counts by the leader's clock, and its worker's lower figure replaced that. The pool's figure was shown before it was logged.

## Fix
A stage's slot time never goes below what was logged, so it can exceed what workers measured.

A first fix showed the logged figures only while a job was unfinished (`idle-pools-slot-time-falls`). Nor was logging enough, since a new generation begins from the
witness. Jobs, teams and the pool now show what is witnessed, and the pool's figures are logged with the last job's end. They are about a second old.
The idle time of a pool with no job is still not logged, as that would write to the store for ever.
