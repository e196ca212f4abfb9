# A coordinator exited as stuck while its disk stalled

- **Harm:** pool down
- **Found by:** an independent tester (a model), of the fixes to the core
- **Test:** `CloseWatchTest.aCloseThatEndsOnceTheDiskAnswersIsNot`, of the count alone; the tester's script freezes a file system

## How it showed
The disks froze for 40 s as the leader died. A follower exited, so there was no majority afterwards.

## Cause
The fix of `election-dies` closed its Raft, the close waited for the disk, and the fix of `thread-limit-wedges-coordinators` ended
the process.

## Fix
Each of the 20 counted seconds also waits for a small synced write, so the count stands still while the disk does.
A test with a pipe in the place of the term's file was tried, and Raft closed all the same.
