# A plain query of long texts failed as "Planning could not be stopped"

- **Harm:** a job fails for no fault of its own
- **Found by:** an independent tester (a model), testing the core; and the promise check, seed 710701
- **Test:** `PlanningBudgetTest.workThatLeavesMuchGarbageBeforeItStopsIsBegunAgainAlone`

## How it showed
A `SELECT` whose first column had 50,000 texts of 900 Cyrillic letters failed with `LIMIT_EXCEEDED` after its scan, five times in five. 0.2.0 answered.

## Cause
The sort of its samples encodes both texts at each comparison, and never looked whether it should stop. It passed the quick allowance with
that garbage, and then the same allowance for stopping. So the job failed, where it should have been planned again alone.

## Fix
Stopping is judged by CPU time alone, since giving up on a thread frees none of its memory. The order of samples now looks for an interrupt.
The tester's case then succeeded five times in five.
