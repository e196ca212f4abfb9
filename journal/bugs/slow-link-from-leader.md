# A slow link from the leader had healthy workers given up again and again

- **Harm:** misleads
- **Found by:** an independent tester (a model), core and promises
- **Test:** `SlowLinkTest`, `TransportTest.tellsOfAMessageThatHasPartlyArrived`, `HungDiskTest.aLongOrderDoesNotBreakItsSilence`

## How it showed
With programs of 0.4 MB and 1 Mbit/s to four workers, one job saw 23 workers go silent, and 9.7 MB were sent for 3.3 MB.

## Cause
Pings queued behind a stage's program counted as missed, and each new session was sent the program again.

## Fix
While a long message arrives, a worker says so twice a second, unless its disk hangs. That, like a heartbeat for an old ping, shows that both directions work,
and silence counts from it. A worker that stops, or is cut off either way, is given up after the same 3 s.
A request for a summary queues there too, so its 30 s now count from when it has arrived. Otherwise the worker, no longer given up, would have lost its runs.

The same case now has no event and sends 3.3 MB. The cost is one new message, in the protocol's unreleased version.
With TLS, bytes show in records of 16 KB, so a worker needs about 50 kbit/s. At 500 kbit/s for four, three were given up once each, with no loop:
probably TCP left them without a byte for 3 s, which looks like a cut.

It can also cost time, since a job waits for a worker that is slow but not given up. With one of three workers at 7.5 kB/s, a tester's job with a program of 0.4 MB
took 54 to 58 s, against 6 to 8 s in 0.2.0, which gave that worker up.
