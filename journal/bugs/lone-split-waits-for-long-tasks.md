# A split that had to run alone waited for as long as every worker had a long task

- **Harm:** never ends
- **Found by:** the author of the fix of `alone-behind-long-task`, by reading
- **Test:** `StuckWorkTest.aLongTaskMakesWayForASplitThatMustRunAloneAndHasLongerNextTime`, `StuckWorkTest.aSplitThatMustRunAloneEndsBesideAJobOfManyEndlessTasks`, `StuckWorkTest.aSplitThatMustRunAloneLeavesATaskThatCannotBeStopped`

## How it showed
In the scheduler's rig, a job of one split never ran beside a job with an endless task on each worker.

## Cause
Only tasks that also ran elsewhere were stopped for it.

## Fix
After a minute the others are stopped too, and lose their work. Their stages may then keep such a split waiting twice as long, so both end.
If a task has not stopped 30 s later, another worker may try the split.
