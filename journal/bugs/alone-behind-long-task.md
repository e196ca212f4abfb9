# A split that had to run alone waited for ever, or shut other jobs out for ever

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `StuckWorkTest.aSplitThatMustRunAloneLeavesABusyWorkerForAnEmptyOne`, `StuckWorkTest.aSplitThatRunsAloneDoesNotShutOthersOutForEver`

## How it showed
It was queued behind another team's endless task while a worker was idle. And beside an endless split that ran alone, `SELECT 1`
never ran.

## Cause
It went to any worker with a free slot, and was never moved or stopped.

## Fix
It goes to an empty worker if there is one, and is taken back when one appears. If such splits leave other jobs no worker, one is
stopped after 10 s, and its next try may last twice as long. Nothing runs beside it, so its crashes still count.

Moving it was not enough: the endless task's duplicate took the idle worker first. So a task in its way that runs elsewhere too is
cancelled. If every worker has a long task of its own, the split waits for one to end.
