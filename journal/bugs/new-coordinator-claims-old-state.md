# A new coordinator with other credentials took a `state` of 0.2.0

- **Harm:** pool down
- **Found by:** an independent tester (a model), trying the last fixes
- **Test:** `JoiningTest.aNewCoordinatorWithOtherCredentialsTakesNoStateThatHasNoOwner`. It does not show the second form

## How it showed

A pool of 0.2.0 was upgraded with one coordinator replaced. `daybreak credentials` had been run anew on the new machine, which started first.
The two old coordinators then exited with 2, "The state belongs to a pool with other credentials", and so did the new one once it had the right credentials. The message does not say how to mend that.
It showed with `state` in a bucket and in a folder. Commit ccb6fc77 refuses the new coordinator, and the pool comes up with all its jobs.

In a second form, the new coordinator had the right credentials, but started while 0.2.0 still ran, against the steps of the upgrade. The old coordinators stopped with
"Testimony has format 2", and the pool could not go back. At ccb6fc77 the new one exits, and the old pool goes on.

## Cause

Such a `state` names no owner. Since [a fix](new-coordinator-first-is-refused.md), `Joining.requireOwnState` let any coordinator write its pool's id to `owner` if its list has an old member.
Before, only an old member could, though also with the wrong credentials.

## Fix

That fix was taken back, which reopens the lesser bug. An old coordinator that is given new credentials and starts first still claims such a `state`: nothing in it names the old ones.
