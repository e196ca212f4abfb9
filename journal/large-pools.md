# What broke as the counts grew

We expected the leader to be the limit, and planned to share jobs out among coordinators if it was. It
never was. Its first run against 1,000 light workers scheduled 630,000 splits a second at 6 µs a task,
and on 558 real machines we never saw it busy. Everything below broke somewhere else.
[docs/scaling.md](../docs/scaling.md) has the figures as they stand.

## 300,000 splits: summaries on the heap

All four 1 GB workers died of a full heap a third of the way through the scan. A histogram showed
270 MB in 4,400 `long[]`. Each young run kept its summary as objects, and with 16,384 buckets that is
256 KB a run, outside every budget. The encoded summary now follows the run's blocks in the same
bounded pages, and summaries are merged 64 at a time (7dde010). The job then passed in 36 s.

The planner joins small files, so the benchmark shrinks its unit of work (`-Ddaybreak.laneRows=32`) to
get a split for each file. The second stage takes twice the slot time of the scan: each of its tasks
looks into every run, and most have nothing for it.

## 200 processes: the first try filled the disk

At scale 1.25, on 32 cores that already had a load of 90, the night had not finished after two minutes.
Workers went silent and rejoined 2,800 times, and the folders grew to about 50 GB and filled the disk. No
worker died. We stopped it without finding out what the bytes were. The likely cause is broadcasts:
each of 200 workers keeps its own copy until the job ends, and an 8 MB key filter for each of 40 jobs
is 64 GB. The planner prices a broadcast for a job's crew, but an idle pool lends every worker. That is
not fixed.

At scale 0.25 on a quieter machine, 200 workers ran the night twice with no false suspicion, and the
loss of ten changed no byte. At scale 0.05 the night ended before half of them held a run, so the
benchmark killed nobody, and refused to pass.

## 558 machines: the store collapsed

We asked for 600 workers and could get 558, so the run on 1,000 was never made. We also skipped the
rehearsal on 100, for time, and paid for it here: 30 workers had shown nothing.

In 145 s no job finished. Each worker had about 14 reads in flight, 8,000 in all, on a store that
gives 2 GB/s. Reads waited longer than the 5 s timeout and were sent again; the servers held up to
18,000 sockets each and lost touch with one another. The leader could not write its records, so it
handed over, 25 times, to coordinators that could not either.

| Option | Verdict |
|---|---|
| A longer timeout | Not tried: it moves the cliff, and slows recovery from real stalls |
| A full copy of the input on each server, and the records on another | Not tried: it fixes the benchmark and not the product |
| A window on each process's reads, grown by quick reads and halved by slow ones | Kept (3bd3709) |

With the window the servers we looked at held about 3,000 sockets, the leader stayed, and all 80 answers
were right in 179 s. Uploads have no window, and in a later night the leader still handed over once.

## 558 machines: everyone talks to everyone

Once the store kept up, most slots were idle and jobs said that they were waiting for their input. A
worker had spent about 18 s of CPU fetching and serving, and 3 s in its slots. There were two causes.

- **Tiny requests.** The planner cut a stage into four splits a slot. One stage had 1,201 splits that
  each asked some 500 holders for 8 KB. A split now gets 2 ms of work for each holder that it must ask
  (b276370; c38acf1 made it scale with the other sizes, which tests rely on), which changes nothing below 11 workers. The next night took 146 s and half the slot time,
  but its workers were also warmer, so the gain cannot be put down to this alone.
- **Handshake storms.** When hundreds of workers opened TLS to one core at once, they hit the 4 s limit
  on silence, gave up, and tried again. One server logged 717 abandoned handshakes, and healthy workers
  were kept from work 274 times in a night. A handshake now has 12 s, and connections stay for ten
  minutes rather than one (b556211). **This change has not been measured on a large pool:** the workers
  were not restarted with it.

The work per worker is still 8% of that on 30 machines, against a goal of 80%. The night is too small
for such a pool (13 GB, or a second or two of work for each core), and the data could not be larger on the
machine that made it. The design has a part in it too: crews bound a job's shuffle only while the pool
is busy. The next thing to try is to lend a job a worker only for enough work to pay for its
connections and broadcasts.

## The faulty night

28 workers were killed and wiped 60 and 75 s in. The leader was to be killed at 90 s, but had handed
over at 63 s because of the store, so the kill hit a follower. 79 jobs ended by 143 s, no later than in
the clean night, which says only that the pool had slots to spare. The store, striped with no parity,
damaged the 80th job's upload and answered 503 to every call about it from then on.
