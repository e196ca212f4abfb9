# A store that is full

## The problem

On 220 machines one of 22 stores was somewhat slower than the rest, and took 96 requests at once. Totals' scan stood still twice, for 8 and 6 s, and in one night the pool idled from 15 to 44 s.
That store sent 12.0 GB where the others sent 8.5, and those with its neighbouring files 11.3 and 11.8. The client had turned a queue into failures:

1. A read was given up after eight refusals, which took 2.4 s. A full store refuses most tries, however well it is doing.
2. The worker then tried every read of that folder only once, so more tasks failed, and their files were read again.
3. Each failure paused the job, recalled its queued tasks and narrowed it.
4. A worker whose split another had then done was set aside.

The reads were spread well enough already: each worker begins at its own stretch of a table.

## The rule

A refusal is a place in a queue. Repeats for one folder go one after another, with a pause that doubles when one is refused again and halves when any call is served (`Throttles`).
A refused call keeps its thread, so first tries slow down too. A process thus offers a few times what it is served, and three calls a second when it is served nothing.
Only 20 s of that fails a call, and the leader holds it against no worker.

| Option | Why not |
|---|---|
| More tries with the old back-off | 64 threads on each worker would each keep asking, and refusals cost the store CPU too |
| Halve the window of reads at each refusal | A prefix of S3 serves 5,500 reads a second, which on 600 workers is less than one at a time each. It would also slow the files that lie elsewhere |
| A queue for each file | It does nothing for many tiny files under one prefix |
| Give up after 10 s | By arithmetic, a worker that is served one try in seven would then fail in one such spell of 160 |

These were judged by reasoning, and not built.

Five workers read 50 files from a MinIO that took three requests at once, through a relay with S3's latency. All shared four cores of a busy machine.

| | Three jobs, s | Workers set aside |
|---|---|---|
| d1be0bf1 | 30.7, 26.2, 25.1 | At least three times |
| Repeats paced, to 0.4 s | 23.8, 19.0, 18.1 | Never |
| And fewer duplicates | 24.1, 19.5, 20.9 | Never |

On 220 machines, e3b1aead ran totals' scan without a pause, and each store sent 8.3 or 8.4 GB. That build had other changes too.

## Duplicates

A task that waits for a full store looks like a straggler, and its duplicate asks the same store. The first rule withheld duplicates from a stage that was late on a tenth of the workers.
It gained nothing on five workers, as the last row above shows, and was not enough on 220 with private tables. There one store sent 27.3 GB where most sent 14.4, and the pool was half idle for a minute.
We take that for duplicates: the next store, which has the next file, sent 16.4, and each of 200 scans was too small to be late on 22 workers.

Late tasks of all stages that mostly wait for the store now count together, and get no duplicates for a minute. Twenty small scans on six workers, from one full MinIO, hardly show it:
two rounds took 16.0 and 15.3 s against 16.4 and 15.8, and discarded 10 slot-seconds against 27. Their waits were short, since no store was slower than the rest.

On two pools of 450, one store of 45 served the last 14 and 27 s of totals' scan alone, at 250 to 400 MB/s. It sent 1.5 and 1.8 GB more than the rest, since duplicates began once under a tenth
of the workers were late. A worker now says when it has been turned away, and its reading tasks get no duplicate for 10 s. That has a test, and has not been timed. The rest of such a tail seems to be the store's own speed.
Whether the pool's refused calls slow it further is not known. By its CPU they were at most a third of its work. Longer pauses between them were not tried, since they would also lengthen the end of every scan.
At the second store's mean of 190 MB/s, its own 8.4 GB take 44 s, where the scan took 52 and the other stores 26.

## Reads that stand still

A read that has been silent for 0.4 s, and for eight times the usual wait for a reply, is broken off. Its rest is asked for again (`StalledReads`). At most one read in twenty is.
A second request beside the first would keep the first one's chance, but needs a buffer that nothing has counted. This has a test, and no measurement on S3.
