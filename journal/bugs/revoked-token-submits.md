# A request that had begun before its token was revoked still submitted a job

- **Harm:** pool down
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `RequestsTest.aSubmissionIsJudgedByTheRightsThatAreLeftWhenItIsLogged`

## How it showed

A body that came 15 s after the revocation was accepted.

## Cause

The token was checked once, before the body was read.

## Fix

It is checked again after the body and after a long poll, and as a `Precondition` when any change is put in a batch. A change of rights ends its batch, so the next is judged after it.
