# A jump of the wall clock failed jobs for `--time`

- **Harm:** never ends
- **Found by:** an independent tester (a model), record
- **Test:** `OneJobsTroubleTest.timeIsCountedAcrossLeadersAndByNoWallClock`

## How it showed

Three hours ahead for one second failed every running job of the team.

## Cause

The limit was judged by the wall clock.

## Fix

It is judged by the monotonic clock, and, for a team with that limit, the time so far is logged every 2 s, as a new kind of ledger entry. Time with no leader is not counted.
