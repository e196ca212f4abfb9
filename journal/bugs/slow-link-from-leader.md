# A slow link from the leader has healthy workers given up again and again

- **Harm:** misleads
- **Found by:** an independent tester (a model), core and promises
- **Test:** `SlowLinkTest.theOnlyWorkerIsKeptWhilePingsReachItEverLater`, `SlowLinkTest.aProgramThatIsSlowToReachEveryWorkerCostsNothingElse`

## How it showed
With programs of 0.4 MB and 1 Mbit/s to four workers, one job saw 23 workers go silent, and 9.7 MB were sent for 3.3 MB.

## Cause
Pings queued behind a stage's program count as missed, and each new session is sent the program again.

## Fix
A first fix was undone. In cf9ae83b a worker said twice a second that a long message was arriving, and silence counted from that, or from a heartbeat for an old ping.
A summary's 30 s counted from when its request had arrived. The case then had no event and sent 3.3 MB, but [one slow worker held up every team](kept-slow-worker-holds-jobs.md).

By reading, giving no new tasks to a worker that is behind is not enough: jobs would still wait for its summaries, whose requests queue on the same link.

The fix that stands tells *silent* from *behind*. A late heartbeat, or word that a long message is crossing, is a sign of life.
A worker that is far behind the pool's median gets no tasks, and others may run those that wait on it. Its runs are remade only if a stage waits for its summary.
A worker that registers names the programs that it has, and is not sent them again.
