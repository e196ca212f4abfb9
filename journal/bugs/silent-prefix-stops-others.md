# One folder's unanswered reads stopped another team's job

- **Harm:** pool down
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `SilentReaderTest`

## How it showed

The other job stood still, even after the first was cancelled.

## Cause

All reads of a process shared one window, which each timeout halved, and 64 threads.

## Fix

Both are still shared, so that a large pool still backs off together. But a call that hangs counts only against its own `Caller`: a stage, or on the leader a pinning. After a timeout that caller sends one call at a time, outside the window, and those behind it fail with it, which also clears away an ended job's reads. Others can still wait for one timeout. A store that answers nobody now has one call from each running stage of a worker, where it had one from the worker. The length of a timeout is still learnt for the whole process: learning it for each stage would cost every stage a timeout on a slow store.
