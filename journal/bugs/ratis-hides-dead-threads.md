# A coordinator whose threads had died lived on for another 22 s

- **Harm:** pool down
- **Found by:** the script of [thread-limit-wedges-coordinators](thread-limit-wedges-coordinators.md), which failed under load
- **Test:** `UncaughtErrorsTest.aCoordinatorLeavesThemToItsProcess`

## How it showed
A thread of gRPC died for want of a thread, and its coordinator exited only 22 s later, after whoever restarts the nodes had seen it alive.

## Cause
The guess was that `CloseWatch` counts too slowly when it is starved. But it should not have been needed: a node is meant to exit as such a thread dies.
Ratis sets its own default handler of uncaught errors at the first use of `ExitUtils`, and that one only logged. So a coordinator exited only if its
supervisor died or was closing Raft, and outlived the death of any other thread.

## Fix
The process's handler is put back after that first use. The threads of requests get one that only logs, as before, so that no request can end a node.
