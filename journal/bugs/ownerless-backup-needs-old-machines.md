# A backup with no owner could not be restored on new machines

- **Harm:** pool down
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `JoiningTest.aStateWithNoOwnerIsRestoredOnNewMachinesAsItsRefusalSays`

## How it showed
A backup of 0.2.0, or one whose credentials were lost, was restored for coordinators with other hosts or ports. All exited with 2, and asked for one that was gone.

## Cause
Only a member may claim a state that names no owner, so that [a second pool](second-pool-takes-state.md) cannot. There was no other way in.

## Fix
The refusal names the pool's id, and the operator writes it to `owner`, with or without a line's end. That is one more step in the manual. It is not done unasked:
such a state holds nothing that tells a restore from a second pool, started by mistake while the first is stopped for its upgrade.
