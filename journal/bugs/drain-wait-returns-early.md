# `drain --wait` exited with 0 while the worker held the only copy of needed runs

- **Harm:** misleads
- **Found by:** an independent tester (a model), commits
- **Test:** `RosterTest.aWorkersTimeToReturnCountsFromWhenTheLeaderBeginsToListen`, `OperatingTest.aCommandFailsIfItDidNotDoWhatItSays`

## How it showed
A new leader took 15 s to load a plan, and then called a healthy worker down for some milliseconds. A waiting `drain` took that
for the end.

## Cause
A worker's ten seconds to return counted from the election, though the leader hears none until its plans are loaded. The command
took `down` for drained.

## Fix
The time counts from when the leader listens. The command succeeds only for a worker that was drained, and exits with 1 once it
has been down for 15 s without that.
