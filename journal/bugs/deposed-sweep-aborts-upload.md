# A deposed leader's sweep can abort the next job's upload

- **Harm:** misleads
- **Found by:** the author of the fix of `sweep-aborts-next-job`, by reasoning
- **Test:** `SweepTest.aDeposedLeadersSweepLeavesItsSuccessorsJobInNoDoubt`, `DeposedSweepTest`

## How it showed

In a test, an old leader's sweep listed its successor's upload before that had parts. The abort landed after a completion that had no effect and no clear reply. The job ended as `OUTCOME_UNKNOWN`,
with nothing published and no outsider's act. Without the lost reply it uploads anew.

## Cause

A sweep [spares the uploads that its own coordinator has opened](sweep-aborts-next-job.md), and a deposed leader knows none of its successor's.

## Fix
The sweep confirms with the witness, between its listing and its aborts, that it still leads.
