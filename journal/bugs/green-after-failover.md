# A late job turned green after a failover

- **Harm:** misleads
- **Found by:** an independent tester (a model), in a browser
- **Test:** `TrueFiguresTest.aLateJobStaysLateThroughFailovers`, `test_ui.py::test_a_job_that_will_be_late_stays_late_at_every_moment_of_a_failover`

## How it showed

For 3 s after the leader was killed, a job that "will be late" was on time, and "Late only" did not find it.

## Cause

The new leader had no pace, and forecast from the planner's costs.

## Fix

Whether a job is late is logged when it changes (`Entry.Standing`, new in format 2). The next leader says late or unknown until it has timed the job.
A job that turned late in the old leader's last second is unknown.
