# A worker that could not start a thread neither went on nor exited

- **Harm:** never ends
- **Found by:** an independent tester (a model), record
- **Test:** `MachineFaultTest.aThreadThatCannotStartIsNoLackOfMemory`

## How it showed
Each worker logged that it stopped, and stayed alive, so nothing restarted it. One that had an idle slot failed the job as
`OUT_OF_MEMORY` instead.

## Cause
Closing waited without limit for Netty, which needs a new thread to say that it is done. In a task, every `OutOfMemoryError` was
charged to the split.

## Fix
A worker that stops for want of a thread exits at once with 1, and reports no crash. Closing a transport waits ten seconds at
most. In a task it is the node's failure, which is what the test shows. The exit has no test in the project, since root has no
limit on threads.
