# One team's large jobs erased another team's key

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `HistoryTest.largeJobsCostNoKeyAndNoOtherTeamItsDetails`, `HistoryTest.aFloodOfSmallJobsCostsNoOtherTeamAKey`

## How it showed

After 290 jobs of 1 MB from another team, a retry with the same key appended its rows again.

## Cause

Whole jobs were dropped, oldest first, under one budget for all teams.

## Fix

Over budget, a job loses its SQL, tables, parameters and profile, and keeps its key and ending. What is left has its own 256 MiB, beyond which only the team that has most loses its oldest, and never the pool's last 10,000. Refusing that team's jobs instead would have shut it out for weeks.
