# 550 million rows of 110 numbers failed after their scan

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `HugeOutputTest.everyMessageAndPlanStaysWithinItsLimit`

## How it showed

The stager for 600 workers made a stage that the leader's check of plans refused.

## Cause

That of [large-output-plan-limit](large-output-plan-limit.md), with many short values in place of a few long ones.

## Fix

The same. Each value counts as 32 bytes, and its text.
