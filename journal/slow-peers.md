# Waiting for a slow machine, or making its runs again

## The problem

One disk that read at 2 MB/s made a night three to seven times as long, and nothing reported it. Losing half of the pool cost less. Nothing weighed a wait against making the run again.

## How to tell slow from busy

Only the last was built.

| Option | Why not, or why |
|---|---|
| Give up once the wait has cost as much as making the runs again | In any exchange that disks bound, the fullest holder is the last for every task. It would be given up, and then the next |
| Compare waits for each byte held | The same: a queue forms at whoever is slowest, even by a tenth |
| Each holder times its own replies | One slow reader makes all holders look slow, and a stopped process times nothing |
| **Bytes moved while others waited, against what the median worker has shown (kept)** | A busy holder moves much. Where all disks are slow, the median is too |

Pings are the clock, so the worker's control logic stays pure. A sample names three holders at most, so nothing is readers times holders.
A broadcast is not sampled, since a slow relay would be charged to its holder.

## What the model showed

`scripts/simulate contest grey`: time over the ideal for losing those workers, and the seconds until one is named.

| Fault | A night of 17 s on 6 workers, three seeds | Ten minutes on 20 workers, two or three seeds |
|---|---|---|
| A disk reads at 2 MB/s | 1.26 to 1.34; 8 to 10 s | 0.98 to 1.08; 7 to 8 s |
| A link sends at 20 Mbit/s | 1.19 to 1.24; 6 s | 0.95 to 1.09; 7 to 8 s |
| A link receives 5 MB/s | 1.00 to 1.04; 8 to 10 s | 0.95 to 1.08; 7 to 249 s |
| A worker runs a tenth of the time | 1.02 to 1.07; 11 to 12 s | 1.04 to 1.12; 49 to 57 s |
| Two cannot fetch from two others | 1.25 to 1.28; a holder after 11 to 14 s | 1.03 to 1.11; a holder after 16 to 54 s |

The first two cost 11 times the ideal or more before, and the last 1.8.

Four first guesses accused sound machines.

- Where every disk was slow, readers that were last in line were taken for slow. No reader is now accused while most disks are busy.
- A slow reader that waited for a single holder was put down to that holder. A wait between just two is now no evidence, unless the holder's disk is busy.
- Three slow tasks in 10 s took four sound workers out of a clean night that its disks bound. It now takes three for each slot and three more, less the time in which peers had the disk. That made naming slower, from 13 to 23 s to about 50.
- The term after a failed fetch went by the task's age, which includes its time in the queue. It now goes by the sampled waits.

## On real processes

Six one-slot workers ran 85 jobs, once for each fault, on a loaded machine where the clean night took 35 s. Every output had the right bytes.

| Fault | Time, s | Before, s | Named after |
|---|--:|--:|---|
| A disk reads at 2 MB/s | 48 | 198 | 21 s: "its disk reads only 1.9 MB/s" |
| A link sends at 20 Mbit/s | 35 | | 8 s: "it sends only 3.6 MB/s to peers that wait for it" |
| Two cannot fetch from two others (readers still had the long term) | 32 | 54 | 5 s: "it cannot fetch from w2" |
| A worker is stopped for 0.9 s of each second | 42 | 46 | Not in the 35 s that it lasted |

## One rule for every symptom

The stopped worker went unnamed because slow tasks were the only evidence, and the scheduler destroyed that: it spared the worker its last splits, and cancelled the rest once duplicates had won.

| Option | Why not, or why |
|---|---|
| Count cancelled tasks too | A worker that is spared has none |
| Late answers to pings | A full link delays them too, and that is load |
| The process's CPU time while it has tasks | The fullest disk of a disk-bound night looks the same |
| **A thread that sleeps for 20 ms, and reports how late it wakes (kept)** | It needs no work to show, so the worker is also kept out until it is well, and no longer |

`GreyFailures` now counts strikes and acts for all three kinds of symptom. In the model a worker that runs a tenth of the time is named after 6 to 8 s, on both nights, where it took 11 to 67. On real processes it took 9 s, in one run.

Since other changes to the order of jobs and to the model, the short night with a one-way cut takes 1.31 times the ideal (1.28 to 1.56, five seeds), where it took 1.16. In one of five disk-bound nights with a lossy link, two sound workers were named as well.

One term of 30 s for a holder that cannot be reached, in place of ten times the wait, would have removed a rule. But `CutWorkersTest.noneWaitsOutTheLongTermOfAnother` then fails, so it was not kept.

## A probe in place of a term

A worker used to return when its term ended, well or not, and each return cost the pool another wait. A failed fetch had rules of its own, for pools where no worker reaches another: a survivor that prevails, terms that end together, and a term of ten times the wait.

| Option | Why not, or why |
|---|---|
| A peer copies one of its runs | The page cache would pass it, and it may have none |
| Probe before blaming anyone for a failed fetch | It doubles the 4 s that a cut takes to show |
| The holder stands aside once three readers have accused it | The 30 workers of a rack that is cut off would put out the other 570 |
| **The one in more failures stands aside, until 4 MiB get through from a file written for the purpose (kept)** | None returns to undo a survivor's work, so those three rules went |

One case got worse at first. If a whole pool was cut apart, and then all healed but the one that was left working, the others stayed out: they probed only that one, and no task was left to accuse it.
Counting failed probes as accusations would have unseated the survivor of a pool that is still cut apart, again and again. So those that stand aside probe each other, once they outnumber the workers in use, and take over if they form the larger group.

A false alarm now costs 2 s where it cost 30, so strong evidence acts sooner. These are of the short night in the model, over the ideal: the mean of four or five seeds.

| Each row has those above | Crawling disk | Thin link | One-way cut |
|---|--:|--:|--:|
| 210bd811 | 1.35 | 1.24 | 1.36 |
| Probes, and the rule for cuts | 1.33 | 1.26 | 1.08 |
| A disk that has timed its own reads is believed at once | 1.16 | 1.30 | 1.08 |
| A holder that trickles is believed after two periods; a holder's first stall is waited out | 1.15 | 1.21 | 0.99 |

The last two rows first applied to any holder under the limit of 40 MB/s. On 600 modelled workers that put out 16 sound ones in four nights. They now need a quarter of that limit.

On real workers with slow disks, every night named a sound worker, before these changes too. Reads from the page cache had counted as the disk's, so a worker whose reads all missed it looked slow beside the others.
And a reader that waited for room on its own disk reported that it waited for its peer. Neither is counted now.

## Each fault, and its end, on real processes

[The manual](../docs/contributing/scheduler.md#grey-faults) has the quiet runs. In one more, on a machine with a load over 100, each fault lasted from 10 to 50 s of a longer night, and `nodes` was read each second. Every answer was right.

| Fault | Named after, s | As |
|---|--:|---|
| A disk reads at 2 MB/s | 32 | "its disk reads only 1.0 MB/s" |
| A link sends at 20 Mbit/s | 15 | "it sends only 2.2 MB/s to peers that wait for it" |
| A link loses 30% of its packets | 32 | "it cannot fetch from" a peer |
| A worker runs a tenth of the time | 12 | "its process is stopped for most of the time" |
| A one-way cut | 10 | "it cannot fetch from" a peer |

Each had work again after its fault. A disk shows nothing until runs are read from it. The lossy worker passed a probe and returned 3 s early, and 46 s after the fault its sound peer stood aside for 3 s. That was not traced.

An outage of credentials was tried too, with a stand-in for STS that failed for 40 s, six times: for new workers, for expired keys, for the coordinator as well, and in the middle of a job. All nine jobs succeeded with the right rows. Those that came during an outage ended within 5 s of it.
