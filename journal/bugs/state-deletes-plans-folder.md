# The first leader deleted a stranger's files under `plans` in its state folder

- **Harm:** lost data
- **Found by:** an independent tester (a model), operator
- **Test:** `FailoverTest.aNewLeaderDeletesThePlansThatWereNeverLogged`

## How it showed
The folder that was given as `state` already had `plans/X/...`, and lost it.

## Cause
Any folder there was taken for a job's, and those that the log lacked were swept.

## Fix
Only folders that are named as jobs are swept.
