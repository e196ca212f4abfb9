# Running workers ignored a restored leader for good

- **Harm:** pool down
- **Found by:** an independent tester (a model), operating
- **Test:** `JoiningTest.runningWorkersFollowARestoredPool`, `WorkerControlTest.obeysOnlyTheNewestLeaderAndTellsItEverything`

## How it showed
The coordinators and `state` were restored from a backup. Jobs waited for workers, whose links were open.

## Cause
A worker ignored a lower term than it had obeyed, and said nothing.

## Fix
It answers with the term that it has obeyed, in a new message. The coordinator then reads the witness. A leader testifies before
it greets any worker, so a deposed one finds that term there, and does nothing. If the term is not there the state has gone back,
and the coordinator begins a generation with a higher number than the worker's.
