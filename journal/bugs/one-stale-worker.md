# A new leader failed a job on the word of one worker with stale keys

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `WhoseFaultTest.aNewLeaderWaitsForTheWorkersThatLeftJustBeforeIt`

## How it showed
The other workers were away for 20 s, across a change of leader, and the job failed after 2 s.

## Cause
The new leader knew neither that the keys were bad, nor that other workers had just left.

## Fix
[Unknown keys fail no job](stale-keys.md), and a leader fails no inherited job for a denial in its first 30 s.
