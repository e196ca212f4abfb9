# A leader whose only worker hung never handed over

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to the scheduler
- **Test:** `WhoseFaultTest.aLeaderWhoseOnlyWorkerHangsOffersToHandOver`

## How it showed
The leader was cut off from one worker, which its followers reached. The disk of its only other worker hung under a task.

## Cause
A task that hangs counted as a long one, and so as progress.

## Fix
The leader also offers to hand over once a task has lasted for 10 minutes in which none ended. The wait is long because a real task of
that length looks the same, and may have to start again. The lead moves only if a follower reaches a worker that the leader does not.
