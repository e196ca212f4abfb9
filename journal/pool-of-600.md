# The night on 600 workers

## The question

No night has run on 600 workers, crews have been tried only in the simulator, and nobody has measured what a large pool's idle cores wait for.
One machine cannot hold 600 workers that do real work, nor 60 stores and their network.

**Is the long night right on 600 workers of eight slots, clean and with faults? How far is it from the hardware's limit, and where does the rest go?**

Over 500 machines have been refused before, and above 256 their network delays first packets. So several workers share each machine, each on a core of its own.
A pool of 30 comes first. It tries the steps, gives the figure to compare with, and shows whether several workers behind one link behave like as many machines.

## A first pool of 30

One run each, of the long night with private tables (scale 2, seed 60417). Every answer was right.

| Build | Machines | Slots | Seconds | Between workers, GB | Store requests | Work redone, s | Small jobs' p95, s |
|---|---|--:|--:|--:|--:|--:|--:|
| 238e95de | 6 of five cores | 8 | 133.3 | | | | |
| 238e95de | 30 of one core | 8 | 128.7 | | | | |
| 238e95de | 30 of one core | 2 | 124.7 | 43.6 | 144,000 | 47 | 40 |
| ff130d46 | 30 of one core | 2 | 105.8 | 38.2 | 117,000 | 2 | 28 |

So the new code was 18% slower than the release. Stand-ins and the crews of short jobs were suspected, and f32979c1 limits both.
A run on 600 followed, but its machines were lost before its records were fetched. Only its warm-up was seen: 22.6 s, with right answers.

**Is the release's speed back on 30 machines, and what do stand-ins and quick crowds each gain or cost?** One machine hides the price of a byte on the network, which is what differed.

## A second pool of 30

Thirty one-core machines, three stores, the same data. Each figure is one run, in this order, and every answer was right.

| Build | The weakest store | Seconds | From the stores, GB | Between workers, GB | Redone, s | Median job, s |
|---|---|--:|--:|--:|--:|--:|
| 45fd89dd | Its host took 2.4 of its 4 cores | 196.8 | 96.2 | 45.3 | 138 | 90 |
| ff130d46 | | 93.0 | 84.4 | 38.0 | 2 | 18 |
| 45fd89dd, no stand-ins | | 90.1 | 84.3 | 37.1 | 5 | 16 |
| ff130d46 | | 99.8 | 84.2 | 38.4 | 12 | 19 |
| 45fd89dd | | 88.3 | 84.2 | 37.6 | 5 | 16 |
| 45fd89dd, eight slots | | 101.6 | 84.5 | 40.8 | 25 | 21 |
| 5033a68e | Capped at 200 MB/s | 169.6 | 87.8 | 41.7 | 81 | 52 |
| ff130d46 | Capped at 200 MB/s | 172.4 | 85.9 | 41.9 | 51 | 62 |

The release's speed is back while the stores are well, and stand-ins then change nothing. Quick crowds were not raced. The first row was a warning: see [slow stores](slow-stores.md).

## Where the time goes on 600

Commit b9d0080f ran on 600 workers of eight slots and 3 GB, **five on each of 120 five-core machines**, so that six machines make a control of 30.
There were 60 four-core stores with 334 GB of night and 99 GB of totals, three coordinators, TLS, and tables as outputs.
That is the full number of workers, but far less data than a real night has. Traffic goes through tunnels that use the machines' cores, and their hosts have other tenants.
One store was replaced before the run, because its host took a third of its time. Each figure is one run.

| | Clean | 30 workers wiped, and the leader killed | The limit | The control |
|---|--:|--:|--:|--:|
| The long night, with private tables | **331.0 s** | 399.9 s | 80 s | Failed |
| Its small jobs' p95 | 250 s | 314 s | | |
| Totals | **77.8 s** | 80.5 s | 23 s | 43.2 s (31.0 to 58.8) |

**Every answer of these four runs was right.** One healthy worker was given up as silent, in the clean night. Totals reach 56% of the control, against a goal of 80%.
The night reaches 31% of a lone pool of 30 with eight slots (101.6 s, on one-core machines).

**The limit** is the stores' links. The night must read 28 GB from each store, and totals 8.2 GB. The best that a store has kept up here is about 350 MB/s.
The workers' links come close: each machine must take in 20 GB of the night, and moved 200 to 310 MB/s when bare. Their cores would need 76 s at the cost that 30 workers have.
So the night takes **4.1 times its limit**, and totals 3.3. A pool of 30 takes 1.1 times with two slots, and 1.3 with eight.

The rest is of the clean night, by `bench/drive where`.

| Seconds until it was done by | Half | 90% | The last | On 30 workers |
|---|--:|--:|--:|---|
| Starting, of jobs | 16 | 33 | 226 | 3, 39, 74 |
| Reading the store, of machines | 254 | 280 | 288 | 85, 85, 86 |
| Fetching from peers | 323 | 329 | 329 | 100, 101, 101 |
| Computing, of workers | 316 | 324 | 329 | 100, 101, 101 |
| Uploading, of machines | 324 | 325 | 327 | 86, 101, 102 |
| Ending, of jobs | 238 | 294 | 331 | 23, 82, 102 |

The typical read of the store took 0.13 s, and the slowest 1% over 3.1 s. On 30 workers they took 0.04 and 0.4 s. Refused reads count too.

| A worker's core, until 90% had finished computing | Seconds | Share | On 30 workers, s |
|---|--:|--:|--:|
| Computing, in slots | 46.5 | 14% | 37.2 |
| Sending: the kernel, the tunnel and the driver's router | 42.7 | 13% | 25.9 |
| Sending: serving and fetching runs, and calling the store | 19.3 | 6% | 10.1 |
| On disk: reading and writing runs, or idle for them | 9.5 | 3% | 1.3 |
| Compiling, collecting garbage, and other threads | 20.3 | 6% | 11.8 |
| Taken by the host | 26.4 | 8% | 13.8 |
| **Waiting with tasks begun**, for the store, for memory or to report | **118.4** | 37% | 0.1 |
| Waiting with no task | 27.3 | 8% | 0.2 |
| Waiting for peers' runs | 13.1 | 4% | 0.5 |

The leader used 2.2 of its eight cores, and 6.3 at its peak.

### Why the last were last

The workers have almost no tail, because they all waited for one store.

1. **A slower machine, made worse by us.** One store's host took 2.5 of its four cores. It got 345,000 reads against 22,000 for the median store: it refuses beyond 96 at once, and 600 workers kept asking again.
   The other stores were nearly idle after 100 s, and it went on until 250 s. The last job's scan was 90% done at 86 s, and ended at 258 s.
2. **Waiting for others.** Every job has files on that store, and its reads came in no order. So the large scans all ended together, and 70 s of joins followed with the stores idle.
3. **More work.** Against twenty pools of 30, workers wrote 4.3 times the bytes to disk, since runs waited that long. They fetched 1.4 times the bytes, in 2.6 times the requests and 4.8 times the blocks.
   A core was busy for 138 s against 86, so even with well stores the night would take about twice its limit.

The night with faults had such a store too, another one, with 380,000 reads. So its 69 s more do not show what the faults cost. Totals waited 33 s for the last tenth of their scan.
With 60 stores on such hosts one is nearly always slow, and no object has a second copy.

### The control of the night failed

Twenty pools shared the three coordinators' machines, and one MinIO for their state. Those machines' loads were 50 to 156 on eight cores, and calls of the state store timed out, so leaders kept stepping down.
Of 1,600 jobs, 986 got "No leader answered for 60 s". Every other job's answer was right. Totals, which are one job in each pool, ran well.
A control of twenty pools needs more machines for its coordinators and its state.

The driver now divides pools among any number of trios, which store their own state. That has run with two trios, on one machine.

### What was changed afterwards

None of this has run on more than eight workers.

| Cause | Change |
|---|---|
| Refused reads, in no order | [The leader gives turns](slow-stores.md#turns-at-a-full-server) |
| Refused uploads failed their tasks | They are sent again |
| Short blocks | [Finely cut scans have longer tasks](elastic-crews.md#blocks-on-600-workers) |
| Last tasks on slow machines | They are duplicated sooner |

The slow store of the night with faults had more CPU than the first, and still ran until 350 s. It used 616 s of CPU where a well one used 203. Its 43.6 GB account for about 300 at that one's rate, which leaves 0.9 ms for each refusal.
Only 30 GB were needed. The wiped workers explain a twentieth, and the rest is not explained: 1,300 of its reads took over 5 s, so timeouts are suspected.

Requests were not attacked. The last small stages of large jobs are the plainest case: one of 256 splits made 183,000 requests for 10 GB, since its input lay on all 600 workers.

### What it cost

The pool took 500 core-hours: 57 to load the stores, 54 to start the workers, 250 for a warm-up and the four runs, and 140 for the control.
Load the night before totals: making its answers nearly fills a store of 23 GB. Two stores ran out of disk and began again.

## On one machine, afterwards

The changes that followed were timed against the release by `bench/compare daybreak --rounds 1 --seed 77413`, three times in turn on an idle machine. Every answer was right.

| Seconds | Clean | With three losses | Small jobs' p95, clean |
|---|---|---|---|
| ff130d46 | 12.3, 12.3, 11.0 | 14.6, 15.3, 14.8 | 3.5, 4.5, 2.8 |
| ccb9af7c | 11.7, 11.3, 12.1 | 15.7, 14.1, 15.7 | 3.9, 3.7, 4.0 |

The clean median is 5% better and that with losses 6% worse, but the ranges overlap.

## Why each worker's cost grew

These are of the clean night's stages, for each worker, against 30 workers of eight slots.

| What | 30 | 600 | Why | Now |
|---|--:|--:|---|---|
| Blocks, millions | 0.57 | 2.77 | A run has a block for each bucket. The largest jobs had eight times the buckets, and as many runs for each worker | [Longer tasks](elastic-crews.md#what-longer-tasks-and-fewer-buckets-gain). Fewer buckets gain nothing |
| Requests | 3,600 | 9,100 | Each task asks each holder, and idle slots were lent until most stages lay on the whole pool | [No rival gained](elastic-crews.md#requests-cannot-be-held-level-for-much-gain) |
| To disk, MB | 480 | 1,780 | No scan could end before the slow store had served it, so all jobs' runs were held at once, and for over a minute | Turns at the store |
| From peers, MB | 1,340 | 1,900 | A small job no longer fits one worker (136 MB). Two scans that waited long were also sent on before their readers began (240 MB) | The first stays |
| Until half of the jobs began, s | 3 | 16 | Pins dropped late footers, and read the slow store's files one after another | [Late answers are used](slow-stores.md#pins) |

[A later run on 220 workers](pool-of-220.md#against-a-control) had the turns and the longer tasks.

## A second run on 600

Turns at a full store, longer tasks, one pause for a worker's stages and the mended price of copies have all come since, and the night's control has never run. Pools of 220 cannot show them at the size where the night failed.

**How far are the long night and totals on 600 workers from their control now, clean and with faults?**

The build was dce75bc1 with the changes of 807118fc and 723fbf48. It ran on 100 six-core machines, six workers of eight slots and 3 GB on each, with 60 stores and seed 70419.
The control's twenty pools shared seven trios of coordinators. Each figure is one run, and every answer was right.

| Seconds | Clean | 30 wiped, and the leader killed | The control's median pool | Efficiency | Goal |
|---|--:|--:|--:|--:|--:|
| The long night | 201.4 | 198.8 | 139.0 (119.5 to 174.8) | **69%** | 80% |
| Its small jobs' p95 | 98.9 | 81.7 | 72.9 | 1.36 times | |
| Totals | 71.1 | 80.9 | 45.4 (32.0 to 67.7) | **64%** | 80% |

Both goals are missed. The first run took 331 and 78 s, but on other machines and with a far slower store, so the gain cannot be credited to the changes, nor divided among them.
The night with faults ran second, when the stores read little from their disks, so it understates what faults cost: it redid 11,500 slot-seconds against 2,100, and wrote twice the bytes. Totals had no warm run on either side.

The large pool ends with its slowest store, as the control's slowest pool does. Against that pool the night reaches 87% and totals 95%. Totals' scan was 90% done at 35 s and ended at 51.

| For each worker, in the clean night | 600 | The control |
|---|--:|--:|
| CPU, s | 134 | 103 |
| From peers, GB | 1.58 | 1.02 |
| Requests | 9,700 | 2,060 |
| Blocks, millions | 1.83 | 0.38 |
| To disk, GB | 0.99 | 0.39 |

So a job still costs a worker more in a large pool. Cores waited with tasks begun for 18% of the night, where they had for 37%. Four healthy workers were given up as silent.

### A first try ended early

It ran the night with shared tables, in 124.7 s and with right answers. Three workers ran out of direct memory in it, and in the one that we read, while it served runs. Each slow peer pins at least 64 KiB, whatever `PieceSizes` allows in all,
and the network has about 87 MB of a 3 GB worker. Six workers were benched for failed fetches, and one worker was still out five minutes later, on an idle pool. We infer that it was one of the three.
The driver waits for every worker before a run, and gave up. For the second try it was changed, on that pool only, to start with 99% of them. The bug is open, as `many-readers-exhaust-buffers`. Its test shows the unbounded buffers, and not the worker that stays out.

The pool took about 620 core-hours. Its stores stood idle for ten minutes while one loaded again, and the first try lost seven.
