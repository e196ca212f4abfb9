# Seconds at the limit of threads left live coordinators with no leader

- **Harm:** pool down
- **Found by:** an independent tester (a model), leads
- **Test:** `JoiningTest.aCoordinatorWhoseSupervisorHasDiedAsksForANewProcess`, `CloseWatchTest.aCloseThatHangsBesideADiskThatAnswersIsStuck`

## How it showed
Two coordinators could start no thread as a new generation began. They stayed alive, and never joined it.

## Cause
Their supervisors waited without limit for the old Raft server to close, and gRPC's threads had died.

## Fix
A node exits with 1 if a thread dies for want of a thread, of memory or of a class. A coordinator's main thread, which needs no
new one, also ends the process if its supervisor has died, or has been closing Raft for 20 s. Those seconds are counted and not
read from a clock, so a pause ends nothing.
The close that hangs is tested without Ratis: stalling one of Ratis's calls did not hold its close up.
