# A new coordinator with other credentials takes a `state` of 0.2.0

- **Harm:** pool down
- **Found by:** an independent tester (a model), trying the last fixes
- **Test:** `JoiningTest.aNewCoordinatorWithOtherCredentialsTakesNoStateThatHasNoOwner`, expected to fail. It does not show the second form
- **Open:** no fix was tried

## How it showed

A pool of 0.2.0 was upgraded with one coordinator replaced. `daybreak credentials` had been run anew on the new machine, which started first.
The two old coordinators then exited with 2, "The state belongs to a pool with other credentials", and so did the new one once it had the right credentials. The message does not say how to mend that.
It showed with `state` in a bucket and in a folder. Commit ccb6fc77 refuses the new coordinator, and the pool comes up with all its jobs.

In a second form, the new coordinator had the right credentials, but started while 0.2.0 still ran, against the steps of the upgrade. The old coordinators stopped with
"Testimony has format 2", and the pool could not go back. At ccb6fc77 the new one exits, and the old pool goes on.

## Cause

Such a `state` names no owner. Since [a fix](new-coordinator-first-is-refused.md), `Joining.requireOwnState` lets any coordinator write its pool's id to `owner` if its list has an old member.
Before, only an old member could, though also with the wrong credentials.

## Fix

None. Taking that fix back would mend both forms for a new coordinator, and refuse again one that rightly starts first on a backup.
To recover from the first form, stop the new coordinator, empty its folder, delete `owner`, and start the old ones first. With `state` in a folder, the pool then came up with its job.
