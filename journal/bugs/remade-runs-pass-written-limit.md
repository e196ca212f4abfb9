# Runs that were made again counted twice against `--written`

- **Harm:** never ends
- **Found by:** an independent tester (a model), record
- **Test:** `WrittenBytesTest.oneThatAnEarlierLeaderCountedDoesNot`

## How it showed

A job at 85% of its limit failed when the leader and a worker were lost together.

## Cause

The new leader added a stage's logged bytes to those of making it again.

## Fix

The scheduler is told which stages are counted already. A worker's unsealed bytes are left out while it makes any of the job's runs again, so those of its other tasks count a little later.
