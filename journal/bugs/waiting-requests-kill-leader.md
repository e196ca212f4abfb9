# Submissions that waited for their turn filled the leader's heap

- **Harm:** pool down
- **Found by:** an independent tester (a model), leads
- **Test:** `RequestsTest.aTeamsWaitingBodiesHaveABudgetAndEndWithItsToken`

## How it showed

6,000 submissions of 1 MB, behind a slow store, killed the leader.

## Cause

Each body was read whole before its turn, and nothing counted them.

## Fix

A body is counted before it is read, by team and for the pool. Beyond that the reply is 503 with `LIMIT_EXCEEDED`. A 400 would be false, since another copy of the request may be under way.
