# A job hung after one backup was restored twice

- **Harm:** never ends
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `StuckWorkTest.twoLeadersOfOneTermGiveNoTwoTasksOneId`

## How it showed
A worker ran on through both restores. The job then showed four running tasks that no worker had.

## Cause
Both leaders had the same epoch, from which tasks' ids were drawn. New tasks got the ids of adopted ones, and the worker ignored them.

## Fix
The ids also depend on the microsecond at which the leader began. The epoch can still repeat, but a restore stops the coordinators that had it.
