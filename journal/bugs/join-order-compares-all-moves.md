# Planning 150 joins took ten times as long

- **Harm:** never ends
- **Found by:** CI
- **Test:** `CostlyJobsTest.costlyPlanningHarmsNoOtherTeam`

## How it showed

A chain of 150 joins passed the planning limit of 60 s. Alone on a busy machine it took 44 s, against 5 s before.

## Cause

The fix of `guard-before-cast-key-pairs` compared every possible move with every other, at each step.

## Fix

Only a subquery's join is compared with the others, as only that can have to wait.
