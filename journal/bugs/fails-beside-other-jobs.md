# A job succeeded alone, and failed beside other jobs

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `GuardsTest.aRowThatReachesACastFailsItInEveryPlan`

## How it showed

A correlated subquery's cast failed only when the job read a shared exchange.

## Cause

The cast was computed for [rows that nothing asked for](guard.md). Alone, a key filter happened to drop those first.

## Fix

That subquery now always succeeds. And `KeyedScans` puts no key filter or key range below an operator that may reject a value, so a
query that really casts a bad row before a join always fails. Such scans lose their filters, which costs time, and a job that
succeeded only by one now fails.
