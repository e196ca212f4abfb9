# The runs of a job whose plan was unread kept other jobs off a disk

- **Harm:** never ends
- **Found by:** an independent tester (a model), of the fixes to the leader
- **Test:** `WhoseFaultTest.theRunsOfAJobWhosePlanIsUnreadMakeWayOnAFullDisk`

## How it showed
After a change of leader one job's stored plan was throttled. Another team's job of 2 s still waited for disk space after 110 s.

## Cause
The leader keeps such a job's runs aside, where the rules for a full disk did not see them.

## Fix
They are dropped from a worker that reports a full disk, and made again once the plan is read.
