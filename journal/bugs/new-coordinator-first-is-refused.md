# A new coordinator that started first was refused a backup of 0.2.0

- **Harm:** pool down
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `JoiningTest.aStateWithNoOwnerIsRestoredThoughTheNewCoordinatorStartsFirst`

## How it showed

A backup of 0.2.0 was restored for a list with old and new coordinators. A new one started before any old one, and exited with 2. The manual says so only of a list with no old one.

## Cause

Only a member of the last generation could claim a state that names no owner.

## Fix

Any coordinator may whose list has such a member, with the same name, host and ports. [A second pool](second-pool-takes-state.md) with such a list could already claim it, through that member.

It lets [a new coordinator with the wrong credentials](new-coordinator-claims-old-state.md) claim it too, which is open.
