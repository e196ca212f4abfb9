# A slow link from the leader has healthy workers given up again and again

- **Harm:** misleads
- **Found by:** an independent tester (a model), core and promises
- **Test:** `SlowLinkTest.theOnlyWorkerIsKeptWhilePingsReachItEverLater` (`slow-link-from-leader`)
- **Open:** its fix caused a worse bug, and was undone

## How it showed
With programs of 0.4 MB and 1 Mbit/s to four workers, one job saw 23 workers go silent, and 9.7 MB were sent for 3.3 MB.

## Cause
Pings queued behind a stage's program count as missed, and each new session is sent the program again.

## Fix
None stands. In cf9ae83b a worker said twice a second that a long message was arriving, and silence counted from that, or from a heartbeat for an old ping.
A summary's 30 s counted from when its request had arrived. The case then had no event and sent 3.3 MB, but [one slow worker held up every team](kept-slow-worker-holds-jobs.md).

Giving no new tasks to a worker that is behind was not tried. By reading it is not enough: jobs would still wait for its summaries, whose requests queue on the same link.
A fix must also remake such a worker's runs elsewhere, but only while others keep up.
