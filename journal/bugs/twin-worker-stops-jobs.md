# Two workers of one name kept a new leader from running any job

- **Harm:** pool down
- **Found by:** an independent tester (a model), core and promises
- **Test:** `StuckWorkTest.aWorkerThatKeepsRegisteringDoesNotKeepANewLeaderWaiting`

## How it showed
The leader died with one worker, while two others kept displacing each other. No job moved, beside two idle workers.

## Cause
A new leader waits for all workers, or for a second with no registration, and repeated ones counted.

## Fix
Only a name's first registration counts.
