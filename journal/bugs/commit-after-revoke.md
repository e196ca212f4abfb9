# A job could publish just after its grant was revoked

- **Harm:** pool down
- **Found by:** an independent tester (a model), core and promises, by reading
- **Test:** `LogRoomTest.aDecisionToCommitThatIsQueuedBehindARevocationPublishesNothing`

## How it showed
In the test, a job's last part was reported while the revocation was being replicated. The job succeeded.

## Cause
Its decision to commit was queued behind the revocation, and was logged whatever the grants had become.

## Fix
The decision has the grant as its precondition, which is judged after every earlier change of rights.
