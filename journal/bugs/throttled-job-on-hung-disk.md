# A job that had been throttled stood still when its one task hung

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to the scheduler
- **Test:** `WhoseFaultTest.theOneTaskOfAThrottledJobIsTriedElsewhereIfItHangs`

## How it showed
The store throttled a job down to one task, and recovered. The disk hung under that task, and an idle worker got nothing. The status still blamed the store.

## Cause
Only a task's result raised the job's limit, or gave a try to a worker that had been passed over. A task that was written off still counted.

## Fix
Once no task has failed at the store for a minute, those that are written off do not count, any worker may have the next try, and the status
no longer names the store. Where a prefix times out only after more than a minute, a job may keep a second task waiting.
