# One slow plan kept all workers from a new leader for 5 s

- **Harm:** a job waits or fails for no fault of its own
- **Found by:** an independent tester (a model), checking the journal of 0.4.0
- **Test:** `WhoseFaultTest.tasksOutliveANewLeadersWaitForTheirPlan`

## How it showed

With one job's plan throttled by the store, no worker joined for 5 s after an election. It is not shown that this caused the late joins that were seen on separate machines.

## Cause

The scheduler cancelled the tasks of jobs that it did not know, so the leader kept it closed until their plans were read.

## Fix

It keeps those tasks, and puts off their reports until the plan has come. The leader still waits up to 1 s, since the scheduler takes their slots for free meanwhile.
