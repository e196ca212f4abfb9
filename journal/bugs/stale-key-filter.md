# A job that started over filtered a scan by its abandoned plan's keys

- **Harm:** lost data
- **Found by:** an independent tester (a model), lineage
- **Test:** `SqlComputationTest.aScanUsesNoKeyFilterOfAnAbandonedPlan`

## How it showed

A job lost a shared exchange while it was uploading, started over alone, and succeeded with too few rows. No coordinator failed.

## Cause

The last step logs no remainder, so the new plan numbers its reads on from the step before. A worker still had the abandoned
last stage's key filters under those numbers.

## Fix

That of [the stale join table](stale-join-table.md): the key has the stage's number and digest. Read numbers may still repeat, and
nothing that outlives a task is named by them alone.
