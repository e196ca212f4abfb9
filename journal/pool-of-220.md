# The night on 220 machines, again

## The question

On 62225b15, 220 workers ran the night at 30 to 45% of the efficiency of 30, and totals at 18%.
The storm of false silences and a worker's cost for each peer have since been mended, and one
machine shows both. It cannot show what comes next, because 220 real workers do not fit on it, and
loopback has none of the kernel's cost for each peer, which was nearly half of a machine's CPU.

**With those two gone, what limits 220 workers, and how much of it is the bare network?** The answer
decides whether two levels or owners should be built next. The pool is the same as before: 220
one-core workers, 22 stores, three coordinators and a client, and then 30 workers on the same commit.

## The answer, on c74db447

The figures of 62225b15 were taken on
other machines of the same kind, on another day, with the same seed, so the two columns are no
alternating race.

| On 220, s | 62225b15 | c74db447 |
|---|--:|--:|
| First night | 240.0 | 80.1 |
| Second night | 116.9 | 58.4 |
| With faults | 167.2 | 62.0 |
| Totals | 254.8 | 66.4 |

The 30 workers gained too, from 52.6 to 29.8 s in the second night, so its efficiency rose only
from 45 to 51%.

**The pool now mostly waits.** In the second night a worker's machine used 35 s of CPU against 22 on
30 workers, and its useful slot time was 42 s against 41. But its slots were idle for 61% of the
night, against 28%. In totals they were idle for 82%, and a worker's CPU was only a fifth more than
on 30.

- The bare network gives each worker a quarter less, which cannot explain a factor of two.
- A worker still makes 4,200 requests against 1,200, for 204,000 blocks against 51,000.
- Jobs that start over for a shared exchange had read 26 GB of the second night's 113 GB from the store.
- Totals spent 6 s being planned, and its scan stood still twice, for 4 and 6 s, with the stores nearly
  silent. The cause is not known. Its aggregate had 512 splits for 440 slots, and a tail of 10 s.

So the waits come first, and then two levels, which attack the CPU that is left.

## On one machine

`bench/compare daybreak --rounds 1 --scale 0.6`, in turn on an idle machine, with eight workers. Every answer was right.

| s | 62225b15 | e11e80ae | 62225b15 again | db0c7c3a |
|---|---|---|---|---|
| Clean | 8.9, 8.4, 8.9 | 10.8, 9.8, 10.4 | 9.8, 8.3, 8.2 | 8.8, 8.2, 8.6 |
| With losses | 12.2, 10.8, 11.3 | 14.2, 13.7, 13.8 | 12.8, 11.3, 11.2 | 11.7, 10.6, 10.3 |

The first race looked like a slowdown of a fifth, and a run to bisect it was too noisy to use. But e11e80ae had been built without the nodes' caches,
with only a warning. Their training run very likely failed on the bug that db0c7c3a mends. `./check` now fails on such a build.
The second race shows no gain beyond the noise, so that of the 30 workers above may be partly their machines'.

## The next questions

Several changes to the planner and the exchange came after c74db447, and the causes of the scans' pauses are not known.
**Where do 220 workers wait on db0c7c3a, and what do a worker and the leader spend their CPU on meanwhile?** One machine has neither
22 stores that refuse requests, nor the tunnels. The same two pools run it, with a profiler on two workers and the coordinators.

Only the 220 were borrowed, since the trace answered the question. Every answer was right, and no worker was given up.

| On db0c7c3a | s | CPU, s | From the store, GB | Small jobs' p95, s |
|---|--:|--:|--:|--:|
| First night | 81.2 | 11,781 | 115 | 57.3 |
| Totals | 66.7 | 6,372 | 195 | |
| Second night | 78.5 | 8,012 | 136 | 42.8 |

**The pauses are one store.** Of the 70 refusals for which a worker was set aside, 65 were of one store in 22. Its machine took nearly twice the median CPU for the same part, and it sent
9.4 GB in the second night, where another sent 6.5. That night's month scan was nearly done at 15 s, and ended at 44. In totals the pool stood idle for about 14 s of the scan, and 5 s before it.
So a pool of 220 runs at the pace of its slowest store, and makes that store slower. The gather then took 15 s warm and 30 s cold, and the stages after it 20 to 30 s.

A profiler keeps a JVM from using its cache, so those five nodes were colder than the rest. Nor was it checked that copying had kept the jars' times, which the caches need.

## Owners, relays and a slow store

Since then owners take in runs before the barrier, throttled reads queue, workers read footers, a table is shared from its first reader, and runs are denser.
**Which of the direct exchange, owners and two levels is fastest on 220 workers, and what limits the pool then?** Loopback gives no cost to a peer, so it cannot rank them.
The 30 workers then give the efficiency.

On e3b1aead, with the caches in use. Each figure is one run, and every answer was right.

| s | First night | Second | Totals | With faults | Private tables |
|---|--:|--:|--:|--:|--:|
| 30 workers | 39.8 | 28.4 | 26.6 | 29.0 | 44.5 |
| 30, with eight slots on their one core | 53.9 | 34.0 | | | |
| 220 | 67.9 | 52.8 | 40.0 | 56.2 | 144.7 |
| 220, with no owners | 63.1 | 49.4 | 53.9 | | |
| 220, with two levels | 61.7 | 49.0 | | | |

Owners take a quarter off totals, and nothing off the night. [Two levels](two-levels.md) touched so few stages that their row shows the noise: about 4 s, and the first cluster was the slowest.
The store's bytes are now 1.12 times those of 30 workers in proportion, and nothing is redone. With eight slots on one core, the first night gave one healthy worker up and redid 117 slot-seconds, and the second neither.
With private tables one store again sent twice its share, and the pool stood half idle.

## Twins of slow scans, and the race with Comet

**Does holding back the twins of scans that wait for the store mend the private night on 220 workers, and are the later changes to plans and owners right at that size?**
And, on the 48 two-core machines of [the benchmarks](../docs/benchmarks.md): **how far is the night from five times Comet, and from three times with private tables?** One machine has no network, which is where the two differ most.

On 72fb1de1 and 220 workers, the first night took 71.7 s, the second 45.5, totals 42.9 and the private night 87.7. Every answer was right. The private night read 309 GB against 327,
and its median job took 48 s against 101. These were other machines and several changes had come together, so the twins are the likely cause, and not a proven one.
The 30 workers were not run again. What is left in the night is the gather and the stages that follow it in place, which all seem to wait for the slowest owners.
Smaller shares for slow machines are the next thing to try.

On the 48 machines, 72fb1de1 and Comet each took one turn, on the fresh seed 63409. Every answer was right.

| | Daybreak, s | Comet, s | Times as fast | On 0.2.0 | Goal |
|---|--:|--:|--:|--:|--:|
| First night | 42.1 | 193.3 | 4.6 | 3.6 | |
| With three workers wiped | 39.0 | 174.2 | 4.5 | 4.1 | 5 |
| That, with private tables | 74.3 | The same run | 2.3 | 1.9 | 3 |

This is one round, so the manual keeps its three. **Most of the difference may be the machines':** Comet took 14% longer than it did beside 0.2.0, and Daybreak with losses about as long as it did then.
Its wipes came at 14, 20 and 23 s, and at 28, 39 and 45 s with private tables. That is 36 to 61% of the way, and Comet's were at 43 to 72%. Later losses cost more, so this favours Daybreak a little.

## The last tasks of each stage

That stages wait for slow owners is so far a guess from their times. A stage now records its last tasks, and what each waited for.
**On 220 workers, which tasks end a stage, and are they slow because of their machine, their share or the network?** One machine has neither unequal hosts nor lost packets.

## The rules for tails

**Do the rules that were made for those tails shorten the night and totals on 220 workers, and are they right under faults?** They act on unequal machines, which one machine only imitates.
The 30 workers then give the efficiency, and the 48 two-core machines the ratio to Comet after the changes to strings and scans.

| On 220, s | First night | Second | Totals | With faults | Private tables |
|---|--:|--:|--:|--:|--:|
| 16ade06d, before the rules | 66.0 | 44.9 | 43.3 | | 65.5 |
| 5f3f1091 | 72.2 | 52.2 | 47.0 | 59.8 | 121.0 |

Every answer was right, and every run was slower. But these were other machines, and the second private night followed a failover: its new leader left the pool idle for 24 s.
So the 30 and the 48 wait for a more urgent question. **On the same 220 machines, in turns, is the new code slower than 16ade06d?**
The same machines then show whether early take-over is right under faults, and what nicer tasks gain by themselves.

It is faster. By then 46e31d92 also had nicer tasks and early take-over, and took three turns. By medians, the first night took 30% less time,
the second 16% and totals 19%. The third turn's second night was slower than the old build's. That turn had three false silences, all of one worker, [very likely its host's doing](false-silences.md); the old build had none.
A clean second night now redoes or discards 39 to 84 slot-seconds, against 7 to 12.

| On 220, s | 16ade06d | 46e31d92 |
|---|---|---|
| The first night | 61.5, 60.7, 59.6 | 41.9, 42.6, 52.4 |
| The second night | 45.4, 43.0, 40.6 | 36.2, 36.0, 45.3 |
| Totals | 38.5, 42.9, 41.2 | 33.4, 32.0, 36.4 |

| One more turn each of 46e31d92, s | First night | Second | Totals | Private tables | 11 wiped and the leader killed |
|---|--:|--:|--:|--:|--:|
| As it is | 44.2 | 34.5 | | 56.8 | 45.4 |
| With `-Ddaybreak.slotNice=0` | 60.9 | 40.1 | 42.1 | | |

Every answer was right. Faults cost 1.32 times a clean night, where the goal is 1.10.

**So the nicer tasks seem to be nearly the whole gain,** though that rests on one turn. We had almost turned them off: with eight capped workers on four cores of one machine,
totals took 25.8 and 15.3 s with them, and 25.5 and 15.9 s without. An earlier pair, which other work disturbed, gave 27.0 and 27.3 s against 21.5 and 14.6.
Single runs on different pools had also pointed the wrong way, so compare builds only in turns on one pool.

## Against a control

[On 600 workers](pool-of-600.md) the long night took 3.3 times as long as on 30. Turns at a full store and longer tasks were added afterwards, and had run on only eight real workers.
One machine cannot hold 220 workers that do real work, and the simulator did not predict that run. The smallest pool that has shown the gap has 220 workers.

**How much of the gap did those changes close, and what do the night, its small jobs, totals and deep still lose against the control?**

Commit 210bd811 ran on 220 workers of two slots, five on each machine, and then as seven pools of 30. Each figure is one run, and every answer was right.

| | 220 workers | The control | Efficiency |
|---|--:|--:|--:|
| The long night, s | 94.9 | 92.7 | 98% |
| With 11 wiped and the leader killed, s | 100.0 | | |
| Its small jobs' p95, s | 43.7 | 31.9 | |
| For each worker: CPU in s, requests, and millions of blocks | 71.6, 4,750, 0.74 | 68.6, 2,110, 0.37 | |
| Totals, s | 30.8 | 32.2 | 104% |
| Deep, s | 48.0 | 62.4, and 38.9 at best | |

The control's deep had no warm run before it, so it shows nothing. The first deep on 220 took 70.8 s and read 87 GB where the second read 51: a new leader knows no sharers, so jobs began alone and started over.

### Deep waits for its last fetches

Deep's cores had no task for 27% of the time. Its tasks were not too few. In seven stages the last task waited 5 to 7.6 s for its input, on a mostly idle worker, and a duplicate then fetched such an input in 0.1 to 0.3 s.
Most were on three machines, so we suspect their links. Two rules had held the duplicates back.

| Rule | Now |
|---|---|
| A fetch was late at 2.5 times the stage's usual one, which was timed while all workers fetched at once | At 1.5 times |
| No duplicate while most of a stage's tasks waited for input, which its last two always did | They must be on over a tenth of its workers |

Had each duplicate begun when its stage was 90% done, the last job would have ended up to 9 s sooner. That is arithmetic. The model has no fetches that stall, and shows no change either way.
On c2326a2c and other machines, no stage's last tasks waited over 4.5 s for their input. Deep then ended 25 s after its largest scan, against 38, but that run was cold and its stages were cut differently.
Duplicating started tasks at 1.5 times their pace in a stage's last tenth gained nothing there, and was not kept.

### A slow store again

The first turn of c2326a2c took 189.2 s over the clean night, and 101.2 s with faults. In the clean one a store's host took 2.3 of its four cores, and the last scan was 90% done at 79 s and ended at 172.
That store got 106,654 reads where others had about 19,500, and used 184 s of CPU where three well ones used 66 to 96. At 0.45 to 0.9 ms each, its refusals took 40 to 80 s of that.

So turns have cut the reads from 16 times a store's share, on 600 workers, to 5.5. The 64 that have turns explain about 200 refusals a second, of 500.
We infer that the rest are first tries and short pauses: each stage on each worker begins at 10 ms, and is refused five times before it pauses for seconds. Starting a stage that must yield at its worker's last pause was not built.
Half of the jobs had begun after 8.0 s, against 7.1 in the earlier run with no such store.

## Three turns

Commit c2326a2c and its control took turns on a new pool of the same shape, with seed 41877. Each turn began with the shared night, and deep had no warm run in either. Every answer was right, and no healthy worker of the large pool's private nights was given up.

| Seconds | 220 workers | The control's median pool | Of medians | Goal |
|---|---|---|--:|--:|
| The long night | 189.2, 100.4, 99.4 | 96.3, 88.0, 84.2 | **88%** | 90% |
| With 11 wiped and the leader killed | 101.2, 103.5, 125.5 | | 1.03 times clean | 1.05 |
| Its small jobs' p95 | 117.8, 51.1, 52.9 | 27.5, 34.9, 36.6 | **1.52 times** | 1.5 |
| Totals | 43.4, 35.9, 33.7 | 28.3, 33.8, 29.1 | **81%** | 90% |
| Deep | 58.9, 70.3, 52.0 | 57.5, 54.1, 66.3 | 98% | 80% |

Three goals are missed, where the single turn of 210bd811 had met them. The pools differ, so that does not show a slowdown, nor rule one out.
The large pool waits for its slowest store, while the control's median ignores it. One store was in no pool of the control, and its host took 17% of its time even while it was loaded.
In the night of 125.5 s it lost two of its four cores, and got 60,614 reads where the next got 23,439. No machine was replaced.
One pool of 30 then ran alone, once: the night in 81.1 s with a p95 of 20.6, totals in 26.2 and deep in 66.0.

## A thousand workers

First 1,012 workers of 700 MB ran 23 to a machine, on 210bd811. A limit of 360 s ended the shared night at 76 of 80 jobs. Fetching and serving took 24,400 of their 57,600 CPU seconds, compiling 12,500, and slots 7,700.
Such a worker keeps about 400 connections, and a shared table lies on all of its 1,011 peers. So we infer that most requests began with a handshake. A worker now greets only as many peers as it keeps.

Then 1,000 workers of 352 MB and one slot ran 40 to a machine of four cores, on 9d4c1b7a, with two stores. **The night with private tables, at scale 1, was right, and took 187.3 s.**
With ten cold JVMs on each core, the leader gave workers up as silent 638 times, and 6,267 slot-seconds were done again.
