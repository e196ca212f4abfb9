# Crews that depend on the job, and not on the pool

## The problem

On 220 machines a worker did 70% as much as one of 30, and small jobs' p95 was 91 s against 21. Two of the causes were the scheduler's.

- A large job's crew was a multiple of its part of the pool, or all of it. Each task asks each holder, so a worker's requests grew with the pool.
- `Crowd` kept a job on one or two workers for up to a minute. On a larger pool, with data in proportion, that was most of the night for a small job.

**Every figure below is simulated,** and is the median of three seeds. `scripts/simulate contest growth 3 30 220 600 1000` runs the recorded private night on one-core workers.
Unchanged, it gave small jobs a p95 of 20.5 s on 30 workers and 58 s on 220, where real pools gave 20.5 and, with warm stores, 59. Its nights are too short, at 72 and 79 s
against 90 and 128: it has no slow stores, slower cores or slow admission. It also joins no requests of two tasks, so it overstates what they cost.

## What was kept

On a busy pool the crew of a job that is neither short nor short of time is at most the largest of four widths. Only the last knows the pool.

| Width | Why |
|---|---|
| 32 | Real pools of 30 do well with every job on all of them, and nothing changes for those |
| An eighth of its stages' `StageWidth` | Requests are then about 2% of the work. It grows with the root of the job |
| That at which its runs fill a fifth of each worker's memory | See the full night, below |
| Twice its part of the pool | It ends before the night does, and has the whole pool once it is alone |

A short job is confined only if it would still end in a tenth of the night.

| | Workers | Night, s | Small jobs' p95, s | A worker's CPU, s | Its requests | Its disk, GB |
|---|--:|--:|--:|--:|--:|--:|
| Before | 30 | 71.7 | 20.5 | 55.2 | 4,300 | 0.29 |
| | 220 | 79.2 | 57.6 | 63.8 | 15,500 | 0.06 |
| | 600 | 86.2 | 53.0 | 66.9 | 19,500 | 0.15 |
| | 1,000 | 89.9 | 46.7 | 67.8 | 20,800 | 0.14 |
| Only the crews | 220 | 75.2 | 55.0 | 60.2 | 9,600 | 0.38 |
| | 600 | 80.5 | 58.1 | 62.3 | 11,900 | 0.71 |
| Only the short jobs | 220 | 82.0 | 22.4 | 65.8 | 17,800 | 0 |
| | 600 | 86.2 | 25.6 | 67.2 | 19,900 | 0.01 |
| Both, with short jobs' crews narrowed too | 220 | 77.2 | 22.2 | 61.8 | 11,100 | 0.11 |
| | 600 | 81.0 | 26.5 | 62.7 | 12,500 | 0.65 |
| | 1,000 | 83.7 | 42.5 | 63.6 | 13,800 | 0.71 |
| **Both, as kept** | 30 | 70.5 | 14.9 | 55.1 | 4,200 | 0.40 |
| | 220 | 76.7 | 21.3 | 61.8 | 11,000 | 0.08 |
| | 600 | 81.8 | 22.7 | 63.4 | 13,600 | 0.36 |
| | 1,000 | 86.8 | 33.2 | 64.8 | 15,900 | 0.59 |

From 220 workers to 1,000, a worker's CPU now grows by 5%. The step from 30 is still 12%: there most jobs fit one worker, and move 1.2 GB for 1.7.
Small jobs' p95 is 1.4 times that of 30 workers on 220, 1.5 on 600, and **2.2 on 1,000.** There the last ones had tasks queued and few running, so their crews seem to overlap.
Offering 100 urgent jobs each worker's queue, and not four, gave 19.1, 21.3 and 33.5 s. That was left, as it costs the leader time which the model does not charge.
Middling jobs end about a tenth later on 600. The contests `small`, `sharing` and `predict` hardly moved.
The row of only the crews, those contests, and all below that has the rule of memory had short jobs' crews narrowed too.

## What lost

These are the private night on 220 workers, with short jobs ending in a tenth of it, and without the rule of memory.

| Rule | Night, s | Small jobs' p95, s | A worker's requests |
|---|--:|--:|--:|
| Crews as they were | 82.0 | 22.4 | 17,800 |
| No `Crowd` at all | 81.9 | 19.8 | 17,800 |
| `Crowd` up to eight workers | 79.4 | 26.9 | 14,900 |
| Every job confined to its part, as in fixed cells | 75.7 | 22.5 | 5,400 |
| At most 32, or twice its part | 77.0 | 20.9 | 9,300 |
| At most 16, or twice its part | 75.3 | 21.3 | 7,800 |

- Without `Crowd`, 30 workers move 1.58 GB each for 1.22. So it stays.
- Confining every job is the model's favourite again, as it was [before it lost on real machines](private-tables.md#fewer-bytes). It is 4% slower on 30 workers, and triples what goes to disk.
- At most 16 would change pools of 30, and on 600 it raised small jobs' p95 from 26 to 32 s.

**Narrow crews first made the full night 14% longer.** That is a tenth of it, on 240 workers of eight cores, with no faults. Jobs then run side by side and not in turn, their runs
go to disk, and requests cost such machines next to nothing. Hence the rule of memory:

| Runs may fill this part of memory | Full night over its floor | Private night on 600, s |
|---|--:|--:|
| Crews as they were | 1.21 | 86.2 |
| Three quarters | 1.37 | 79.0 |
| **A fifth** | 1.21 | 81.0 |
| 8% | 1.22 | 84.0 |

With its faults, which take a rack of 30 and the leader, that night's three seeds took 1.40, 1.39 and 1.47 times their floors, against 1.38, 1.34 and 1.39. **So crews may cost 1 to 6% there.**
A crew is recruited without regard to racks, which is the first thing to try.

**Even holders gained nothing that lasted.** A worker that had its share of a large stage was given other jobs' tasks. The fullest holder had 1.40 times the mean before,
and 1.36 after. The clean night took 1.19 times its floor against 1.21, and that with faults 1.40 for 1.40. Without a guard against starving the stage, that was 1.46. The rule is in the
commit "Try keeping the holders of a large stage even", and the next removes it.

**Two splits a slot** in stages on over 100 workers cost the private night 2% on 220 and 4% on 600, and deep 1% and 11%. It stayed as a switch until the model had uneven machines, where it lost too.

## Requests cannot be held level for much gain

A stage costs its tasks times its holders in requests. With data in proportion a job has 20 times the tasks on 600 workers, so only as few holders as on 30 would keep a worker's cost level.
Its runs would then fill those workers' memory. These rivals tried to get part of the way. The model's machines now have the speeds that 600 real ones had.
Each figure is the median of three seeds, with two slots, and the seeds differ by about 2 s.

| Rule | Private night on 220 and 600, s | A worker's requests on 600 | Deep on 220 and 600, s |
|---|---|--:|---|
| **As it is** (70.9 s and 2,600 requests on 30) | 78.3, 82.8 | 12,100 | 34.1, 42.2 |
| A task has 10 ms of work for each holder | 76.8, 83.3 | 11,400 | 34.8, 42.2 |
| That, but no more than its slot's even part | 76.9, 82.8 | 11,600 | 34.2, 42.2 |
| A crew is sized by its present stages' bytes, so later ones are narrower | 78.4, 82.4 | 11,300 | 34.0, 42.7 |
| An idle slot goes first to a stage that its worker already holds | 78.8, 82.6 | 11,900 | 35.0, 42.5 |
| Only a whole idle core is lent beyond a crew | 78.0, 84.9 | 12,100 | 34.6, 42.3 |
| Queued tasks are taken back by their stage's holders, not the pool's size | 78.9, 83.5 | 12,300 | 34.6, 43.2 |
| Two splits a slot | 79.4, 87.3 | 19,900 | 36.4, 45.7 |

On even machines, letting runs fill half of a crew's memory cut the requests on 600 from 11,800 to 9,100. It wrote half as much again to disk, and took 78.6 s for 78.9. Narrow crews for short jobs too took 78.0 s.
None gains more than the seeds differ, so none was kept. They are in the commit "Try rival rules for crews, task sizes, spare slots and slow stores behind switches".
[On 220 real workers](pool-of-220.md#against-a-control), 2.2 times the requests came with 4% more CPU in all.

## Eight slots on one core

Stages were cut for slots. With eight on a core, each task was a quarter as long as with two, ended no sooner, and asked as many holders.
They are now cut, and their width is reckoned, for two slots of each core (`PoolShape.usefulSlots`). The other slots still run other stages' tasks. Nothing changes where a slot has half a core or more.

| Simulated, median of three seeds | Workers | Night, s | Small jobs' p95, s | A worker's CPU, s | Its requests |
|---|--:|--:|--:|--:|--:|
| Cut for eight | 30 | 69.5 | 13.3 | 56.8 | 5,600 |
| | 220 | 81.9 | 24.6 | 65.2 | 15,800 |
| | 600 | 89.2 | 35.2 | 68.9 | 21,600 |
| **For two** | 30 | 69.2 | 19.1 | 56.3 | 3,500 |
| | 220 | 76.4 | 27.1 | 60.8 | 8,300 |
| | 600 | 84.8 | 33.0 | 64.9 | 13,900 |

So small jobs lose on small pools. These are the parts, on 600 workers with one seed. A pool of two slots took 78.7 s, with a p95 of 20.4.

| Each row adds to the last | Night, s | Small jobs' p95, s |
|---|--:|--:|
| Cut for eight | 89.2 | 35.2 |
| Splits cut for two | 84.6 | 43.0 |
| Widths reckoned for two | 82.9 | 42.4 |
| **No more than four equally urgent tasks on a core** | 82.9 | 34.7 |
| No more than two of one stage (not kept: a lone job that waits could not use its slots) | 81.8 | 29.8 |

What was left of the gap to two slots was in tails. A task that has started cannot be taken back, so a stage ended with eight tasks on one core. On 600 real workers the night's last tasks held their slots for 27 s, where the median took 4.
These rules leave a core's further slots empty. The machines are uneven, and two slots take 70.9 s on 30 and 82.8 on 600.

| A worker with two tasks on its core takes no further one | Night on 30 and 600, s | Middling jobs' median on 30, s |
|---|---|--:|
| No such rule | 71.7, 91.7 | 28 |
| Of a reading stage, beyond its part among the crew | 72.4, 89.0 | 30 |
| Of any stage, beyond its part among the stage's width | 70.7, 86.6 | 67 |
| That, for the largest jobs only | 71.0, 87.7 | 40 |
| While it has more than the pool's mean of assigned and ready work | 73.6, 87.9 | 41 |
| While it has more than its part of the ready work | **77.5**, 84.9 | 31 |
| That, but urgent tasks pass, and nothing is taken back for such a slot | 70.4, 85.6 | 30 |
| **That, for at most a second** (`SpareSlots`) | 70.8, 84.6 | 40 (27 to 65) |

One seed of the sixth row took 446 s, at 2.5 times the CPU. We infer that tasks were taken back for idle slots which then declined them, and so fetched again and again.
The last row was run on a later model, where no rule took 72.1 and 90.0 s. It took deep from 30.8 to 29.1 s on 30 workers, and from 56.0 to 43.7 on 600. **It has not run on a large real pool.**

## Blocks on 600 workers

The private night there read 2.7 million blocks for each worker, against 0.4 on 30. Scans that combine are cut finely in case wide tasks pay, and 0.4 s of a shared core held only one such split.
So a task of 0.12 to 0.17 s of CPU wrote 16,384 blocks of 230 to 310 bytes. The stage that read 186 million of them took 771 s of CPU, where twenty times the pool of 30's is 286.
From that and the scans' own CPU we take a block to cost about 4 µs, though the slower machines are in that figure too.

Those scans' tasks now have ten times their blocks' cost, which should be four splits there. Pools of 30, with 2,048 buckets, do not change. [Its gain](#what-longer-tasks-and-fewer-buckets-gain) is below.
The same floor for all stages raised small jobs' slowdown in the contest `small` from 2.4 to 3.9, though the model gives every stage 16,384 buckets.

### What longer tasks and fewer buckets gain

A job's runs and its buckets both grow with its size, so its blocks grow with the square, whatever its crew. Fewer buckets make longer blocks, but also lanes that outgrow a core's cache.
Two real workers ran the six month-long jobs at scale 0.4, one at a time, with the buckets forced. These are their stages' CPU seconds, the mean of two warm runs on a loaded machine. The runs differ by up to a tenth.

| Buckets | Rows in the largest lanes | Scans | Their readers |
|--:|--:|--:|--:|
| 8 | 3,700,000 | 14.6 | 14.7 |
| 16 | 1,900,000 | 13.5 | 12.1 |
| 64 | 470,000 | 13.6 | 10.0 |
| 256 | 120,000 | 12.7 | 7.8 |
| 2,048 | | 15.0 | 9.6 |
| 4,096 | | 14.8 | 10.6 |
| 16,384 | | 16.3 | 11.3 |

On 600 workers those jobs have 16,384 buckets of 540,000 rows. A quarter as many would save 2.2 s in blocks, and cost 2.1 s in lanes, so the count stays.
Against 2,048 buckets of 220,000 rows on 30 workers, short blocks cost about 3 s of 25 and large lanes 1 to 2. That is what remains of the growth, and it ends at 16,384 buckets, as runs then grow.

The longer tasks were run by themselves on two workers of eight slots and one core, with the six jobs at once and 16,384 buckets.
To be like a large pool, they had no owners or wide tasks, and ranges of up to eight splits. Each row has four warm runs on a loaded machine.

| Tasks of scans that combine | Blocks served, millions | MB between the workers | The workers' CPU, s |
|---|---|---|---|
| As long as any others | 1.67 to 1.76 | 630 to 657 | 43 to 49 |
| Ten times their blocks' cost, within an even part of eight slots | 1.22 to 1.47 | 543 to 607 | 41 to 52 |
| **The same, of two slots** | 1.11 to 1.52 | 560 to 628 | 37 to 50 |

So they save a fifth of the blocks and a tenth of the bytes. The CPU shows nothing through the noise, and nor does the last change. On 220 real workers, a worker served twice the control's blocks, where 600 had served 4.8 times.

## Replicas and admission

Neither of these has been timed.

- Deep's five jobs waited 9 to 12 s for their table to be gathered twice. A replica now needs four readers. Readers are known only from their last run under the same leader, so a first night is as before.
- Pins of a burst shared the workers that fetch footers, so all ended together. The earliest now asks first. On one loaded machine with three workers, which leave most footers to the leader,
  30 jobs over 10,000 files still ended together, and took 9 to 15 s with either build. Their `admission_queue_s` was 0.01 s: turns lapse while the leader's cores are half idle, so `Turnstile` orders nothing there.
  Dumps showed seconds of listing, one for each job, and then threads in line for the lock of `CallWindow`, which is now held for less.

## Small pools

`bench/compare daybreak --rounds 1 --scale 0.6 --seed 7741 --faults` ran the shared night on one 32-core machine, in turns, with builds that had no start-up caches. Every answer was right.
8640a49c has many other changes than these.

| Seconds | 0.5.0 | 8640a49c |
|---|---|---|
| Eight workers | 15.0, 11.3, 11.2 | 12.9, 12.6, 14.0 |
| Thirty, with `--workers 30 --memory 2g` | Cut off, 17.7, 18.3 | 18.2, 17.1, 14.7 |

The host was busy during the first run of 0.5.0, which its time limit then ended. On eight workers the median is 14% longer, and the workers' CPU was 163 to 182 s, against 152 and 156.

With start-up caches and on a quiet machine, that difference is gone. `bench/compare` ran each workload three times in turn, on eight workers, with seed 30931.

| Seconds | 0.5.0 | bb3f353d |
|---|---|---|
| The night, at scale 1 | 10.7, 10.5, 10.8 | 10.3, 10.5, 10.8 |
| Its small jobs' p95 | 3.3, 3.9, 3.1 | 3.5, 3.9, 3.6 |
| Totals, at 2 | 2.4, 2.6, 2.6 | 2.5, 2.6, 2.4 |
| Deep, at 0.5 | 6.0, 6.7, 6.7 | 7.1, 6.7, 6.4 |

A later race ran f1a52688 in the same way, with seed 48211. The night with losses is each cluster's second run. Every answer was right.

| Seconds | 0.5.0 | f1a52688 | Medians |
|---|---|---|--:|
| The night, at scale 0.8 | 11.1, 8.8, 9.3 | 9.5, 9.6, 9.2 | +2% |
| Its small jobs' p95 | 3.5, 2.9, 3.1 | 3.6, 3.1, 3.1 | 0% |
| With three losses | 9.0, 9.7, 10.5 | 9.8, 8.1, 7.9 | −16% |
| Totals, at 2 | 2.8, 2.3, 2.5 | 2.3, 2.4, 2.3 | −8% |
| Deep, at 0.5 | 6.5, 6.5, 7.3 | 5.8, 6.3, 8.1 | −3% |

On 30 separate one-core machines, with seed 60417, the private night at scale 2 took 88.3 s on 45fd89dd, and 93.0 and 99.8 on 0.5.0. Its requests to peers halved, from 120,000 to 61,000.
Small jobs' p95 was 21 s, against 32 and 27. Without stand-ins it took 90.1 s, and with eight slots 101.6. Deep took 33.5 s against 31.6, in single runs, the first of them beside [a slow store](slow-stores.md#one-slow-server-that-every-table-lies-on).

## What only 220 and 600 machines can answer

Run each against the default, in turns on one pool. The properties are the coordinators'.

| Question | Compare with | Look at |
|---|---|---|
| Do fewer requests repay more disk, once requests are joined? | `-Ddaybreak.cheapCrew=1000`, and 64 | The private night; `peer_requests`, `disk_written_bytes`; the last jobs' tails |
| Is small jobs' p95 within 1.5 times the control's? | `-Ddaybreak.quickCrowds=false` | `job_s` |
| Do stand-ins fill the slots when every job reads the slow store? | `-Ddaybreak.standIns=false` | `store_wait_s`, idle slot time, and the store's bytes |
| Is a slow scan held by the store, or by its worker's window? | | `store_call_s` against `store_queue_s` |
| Does deep gain from one gathering, and does the shared night keep its gain from several? | `-Ddaybreak.readersPerReplica=1` | Second runs only |
| Do jobs start late because they are in line, or because they are pinned slowly? | The commit before "Fetch footers for the earliest pin first" | `admission_s`, `admission_queue_s`, the first task's time |
| Does a lost rack cost more with narrow crews? | `-Ddaybreak.cheapCrew=1000` | The night with faults |
