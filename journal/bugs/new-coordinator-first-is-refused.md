# A new coordinator that started first is refused a backup of 0.2.0

- **Harm:** pool down
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `JoiningTest.aStateWithNoOwnerIsRestoredThoughTheNewCoordinatorStartsFirst`

## How it showed

A backup of 0.2.0 was restored for a list with old and new coordinators. A new one started before any old one, and exited with 2. The manual said so only of a list with no old one.

## Cause

Only a member of the last generation could claim a state that names no owner.

## Fix
One whose list has such a member waits until the state has an owner. Before that, 829cdc66 let any coordinator claim it whose list has such a member. That was taken back, since
[one with the wrong credentials](new-coordinator-claims-old-state.md) could then claim it too, and shut the pool's own out.
