# A wait for slots was shown as running

- **Harm:** misleads
- **Found by:** an independent tester (a model), in a browser
- **Test:** `TrueFiguresTest.aWaitForSlotsAfterTheFirstTaskIsNotShownAsRunning`

## How it showed

A job of 2 s, whose slots urgent jobs took for 20 s, showed "Queued and planned 52 ms, Running 31.6 s".

## Cause

All the time from a job's first task on was called running.

## Fix

`Waits` looks at each job that has begun once a tick, and adds up the time in which it lacks only slots. That is logged, and shown apart as `slot_wait_s`.
After a failover it is counted on only once the new leader has seen a task of the job.
