# Coordinators that were removed during the upgrade stayed in the list for good

- **Harm:** pool down
- **Found by:** an independent tester (a model), of the fixes to the core
- **Test:** `JoiningTest.coordinatorsMayBeRemovedDuringAnUpgrade`

## How it showed
A pool of three was cut to one while it was stopped for the upgrade, and had no leader.

## Cause
The fix of `retired-coordinator-returns` took any other list on a disk with no note for a stale one.

## Fix
On such a disk, a member's list that only removes members takes effect, unless the state records it as replaced. A stale file of
that kind from before the upgrade still takes effect, as it did in 0.2.0.
