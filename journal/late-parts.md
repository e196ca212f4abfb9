# No part may be on its way when its upload ends

## The problem

After workers had been cut off from the store, the fault check found a finished job's upload listed again.
MinIO of January 2025 looks for the upload when a part's request begins, and renames the part into its
folder when the request ends. If the upload ended in between, the folder comes back without its record.
An abort then finds no record and does nothing. By its source, no call removes the folder, its own purge does
after a day, and since commit `ddd9a84cd` of April 2025 it refuses such a part.

The first guess was that a timed-out connection had been closed in order, so that the kernel went on
sending. The HTTP client already resets those. The cause was a duplicate: a task that cannot reach the store
is late, so it is started again elsewhere, and both send when the network heals. Cancelling a task did not
reach its request, and the leader did not wait for the loser.

## Options

| Option | Verdict |
|---|---|
| Sweep the leftover | No call can |
| Never duplicate an upload | Every small job is one upload task, so a slow worker would hold it. A silent worker's must be repeated anyway |
| After any doubt, wait until a request must have timed out | 5 s or more on each job that meets a paused worker |
| Ask whether the upload is open before the last bytes | It was already done for slow parts. The upload is still open then, and ends a moment later |
| Reset a cancelled part, and wait for the task to confirm it | Chosen: a round trip, and only if there was a duplicate |
| A worker that does not hear its leader stops its own parts | Chosen, for the worker that cannot confirm. Its 1.5 s end before the leader's 3 s of suspicion |

Only the chosen were built. Their price is that no part ends while there is no leader. None could be
published then anyway.

## Measured

One coordinator, four workers and MinIO 2025-01-20 in network namespaces. The workers shared a link of
40 Mbit/s to the store, which dropped every packet for 2 to 8 s and then worked for 6 s. Six clients wrote
outputs of 170 kB without pause. One run each:

| Commit | Cuts | Jobs | Uploads left |
|---|---|---|---|
| `d727f61` | 10 | 1,510 | 18 |
| `e66fdda` | 14 | 2,029 | 0 |

## Aborts that fail

A sweep used to be given up after a day, or at the first refusal, because a job that was not swept kept all
later ones in the history. The history now passes over it, and it is tried every five minutes for as long as it takes.
