# A worker joined with a table that it had built for a lost plan

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `SqlComputationTest.aJoinUsesNoTableOfALostPlan`

## How it showed

Every coordinator came back on an empty disk, so a job was planned again from its witnessed steps. It succeeded with wrong totals.

## Cause

`BroadcastTables` kept a worker's join tables by job and read number. The new plan gave the same numbers to other inputs.

## Fix

The key also has the reading stage's number and digest, as a run's name does. The worker already had both, so no message or
format changes. Tasks of one stage still share a table. An abandoned plan's tables stay, evictable, until the job ends.

The other caches were read for the same mistake, and none has it. Runs, fetched blocks and summaries are kept by `StageId`, which has the
digest. Footers, chunks and text samples are kept by URL, size and ETag, and a pinned table by its declaration and whole listing.
A shared stage is named by its schema, pieces and buckets.
