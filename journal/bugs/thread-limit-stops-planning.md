# A few seconds without threads stopped all planning for good

- **Harm:** pool down
- **Found by:** an independent tester (a model), record
- **Test:** `NoThreadsTest.planningThatGetsNoThreadIsToBeTriedAgainAndKeepsNoTurn`

## How it showed

The leader could not start a thread for 3 s. No job was planned after that, and a running one failed as `INTERNAL_ERROR`.

## Cause

A turn was taken before the thread was started, and not given back when that threw.

## Fix

Such a run ends as `NODE_FAILED`, which is tried again. Watching a run no longer needs a timer's thread.
