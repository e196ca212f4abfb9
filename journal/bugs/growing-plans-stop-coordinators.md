# Recursive jobs together ran leaders out of heap

- **Harm:** pool down
- **Found by:** an independent tester (a model), testing the core
- **Test:** `PlanMemoryTest`, `plansThatOutgrowTheirRoomTakeTurns`

## How it showed

32 jobs of 80 levels, each of which succeeds alone, stopped one leader of 512 MiB after another.

## Cause

A plan was weighed against the others only before its first step.

## Fix

Once plans have outgrown their room by a quarter of the budget, one large plan at a time gets further steps, until its job ends.

## What else was considered

Failing the largest would fail a job that fits alone.
