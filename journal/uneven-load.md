# A few overloaded workers set the pace of hundreds

## The problem

On 220 one-core machines the second night took 35 s, of which its CPU explains 27. On 450 it took 57 s. Nine in ten tasks of a stage in place ended within 2 s, and the last after 5 to 16.
[We had blamed slow machines](slow-machines.md). But the workers that ended most stages were mostly of ordinary speed, by what they scanned in totals. What they had in common was what they sent.

| Second night | The median worker sent, MB | Workers among the five that ended most stages sent, MB |
|---|--:|---|
| 220 | 452 | 1,565, 799, 764, 749 |
| 450 | 548 | 1,825, 1,794, 1,771 |

- **Shares followed noise.** A shared table was divided by each worker's recent slot time. That ran from 0.8 to 5.5 times the pool's within one night, on a machine that was a little faster than most.
  The worst worker of the 220 read 0.6 when the week's table was gathered. Real speeds lay between 0.7 and 1.25 for four machines in five, and a few were at half.
- **Help made it worse.** A holder that took none of a stage's splits for 2 s counted as stuck, although it was busy with other jobs. Sending a split of 25 MB costs it about 0.11 s of CPU, and running it 0.03 to 0.2.
  Serving goes before tasks, so it fell further behind. Duplicates of its late tasks fetched from it too.

Small jobs ended in two groups, by 12 s or after 16. In the second, stages of 0.2 s of CPU took 3 to 5 s, while the month's table was being gathered.

- An urgent call passed others only on the same connection. If that was idle, it joined the end of the line of 200 peers, each with a large fetch.
- Its task was nice, and so got a twentieth of a core that was serving: one stage took 33 slot-seconds for 1.7 s of CPU.

## What things cost there

A fit over 33 runs on the 220 gave these for a worker. The terms are correlated, so they are rough. Those inside the process rest on 11 runs.

| | Outside our process | Inside, beside the tasks |
|---|--:|--:|
| Each second, even if idle | 0.10 s | 0.05 s |
| A request, at both ends | 0.35 ms | 0.55 ms |
| A GB between peers, at both ends | 5.4 s | 3.7 s |

An idle machine among 30 used 0.03 s a second. So about 2.5 s of a night's further CPU on 220 is the larger network's own, and about as much is requests.

## The options

We replayed the recorded stages in a patched copy of the model of a pool, with the real scheduler. It had one core a worker, speeds that spread by 16% with a few slow ones, holders that pay for serving before their tasks,
and splits laid out as the planner lays them. It had no owners, slow stores or pauses, and the patch was not kept. For the old code it gave 31.0 s on 220 and 41.6 s on 450, against the real 35 and 57.
**So it has only part of the real tails.** These are means of eight seeds on 220, which differ by about 1 s each, so steps under 0.7 s are noise.

| Rules | Night, s | Small jobs' p95, s | Most that one worker sent, MB |
|---|--:|--:|--:|
| As they were | 31.0 | 11.7 | 881 |
| A: shares by CPU time (`CoreSpeed`), and splits that stay with a busy holder | 30.0 | 12.0 | 698 |
| B: A, with urgent fetches first and short jobs not nice | 30.3 | 9.9 | 664 |
| B, with crews of the least busy holders | 29.5 | 9.3 | 632 |
| B, with whole cores lent by CPU time | 30.1 | 9.7 | 677 |
| **Not kept** | | | |
| A, with shares evened further by swapping splits | 30.0 | 11.4 | 682 |
| A, sparing machines from 1.3 times as slow, and sizing queues by CPU time | 31.3 | 12.2 | 704 |
| B, with a stage's last paused scans moved at once | 29.9 | 10.0 | 708 |
| B, with a shared stage's last tenth passing short jobs | 30.0 | 11.0 | 684 |
| B, with shared stages before all but short jobs | 30.7 | 9.6 | 680 |

In an earlier form of the model, equal shares took 36.2 s against 33.1, so even a noisy speed beats none. Keeping splits with their holder alone took 31.7 s.
**We had expected most from hurrying the gather's last tasks.** Each form of that only moved the wait to other jobs.

Sparing more machines also showed a loop: a task was taken back for an idle worker that was then spared it, without end. `Stealing` now asks whether that worker would get it.

| On 450, four seeds | Night, s | Small jobs' p95, s |
|---|--:|--:|
| As they were | 41.6 | 15.7 |
| The rules that were kept, with no task taken back from behind others | 38.4 | 14.1 |
| Those, with replicas taken in turn | 38.2 | 13.3 |
| Those, with half the splits after a much wider stage | 36.9 | 14.6 |

- A task is now taken back only after four times its stage's measured fetch. On 220, one aggregate had fetched 9.4 GB of 6.3, since tasks were moved just as their input came.
- By the hash of their queries, the six replicas of a day's table had 14, 10, 10, 9, 8 and 5 readers.
- The planner took a stage's input to be no wider than the stage. Rows that were read in place lie on the whole pool, so requests brought 15 to 50 kB. The model does not join the requests of two tasks, so it overstates this gain.

## Totals

On 450 workers a block had 590 bytes, and the scan took 8.3 s of each worker's CPU against 6.3 on 220. Each task had one split, and there were 16,384 buckets.
Fewer buckets would slow keys that never repeat ([owners](owners.md#buckets)), so we let a task take up to 3 s to make its blocks 2 KiB long. **That was removed** after the race below; it is at d9c10c52.

Three workers on a busy machine, forced to 16,384 buckets, moved 0.74 and 0.78 million blocks with that, and 1.04 and 1.32 million without. The aggregate that read them took 5.3 and 4.3 s of CPU against 7.0 and 7.2.
The scan's CPU was lost in the noise. At first any job got such tasks. In the model's short night of two teams, one then ended 15% of the night later than by its share, against 6%.
So it was first confined to a job with nine tenths of the pool's work.

Owners' rounds were bounded by a sixteenth of the memory pool, which on 450 made 4,000 requests a worker, of 140 kB. The bound is now an eighth. That was not timed alone.

The 450 waited 11 s for the scan's last tasks, and their aggregate then took 4.5 s at its slowest owner, mostly over rows that had long been there. So an owner with no task now folds sooner. That was not timed alone either.

On 48 tight workers the aggregate was half done after under 1 s in two runs, and ended after 6.6 and 8.8. A few owners were still fetching and folding, and kept their splits for 5 s, though others then did each in 0.5 to 1.3.
Such splits now leave after about 1 s. Only a test shows that.

## On one machine

Four workers with links of 50 MB/s shared four cores of a busy machine, at scale 0.3. Old and new code took two turns each, and every answer was right. The new build had other changes too, and only it had the nodes' caches.
So this shows only that a small pool lost nothing.

| s | 29283232 | 33606445 |
|---|---|---|
| The second night | 23.7, 20.1 | 16.9, 17.4 |
| Its small jobs' p95 | 12.7, 10.3 | 8.4, 8.2 |
| With a worker wiped and the leader killed | 28.8, 26.3 | 25.8, 26.7 |

Nights of seven minutes on four workers did lose. They ended with 25 to 35 s in which one or two holders worked alone, on splits that cost 2.2 times their sending. Idle slots now take such splits from a backlog of 5 s.

## On 450 machines

Three turns on one pool, in this order, one run each. d9c10c52 has other changes too, among them a denser form of totals' rows.

| | d9c10c52 | With two replicas of the week's table | 46e31d92 |
|---|--:|--:|--:|
| The first night, s | 75.2 | 63.9 | 78.6 |
| The second night, s | 52.4 | 49.3 | 53.6 |
| Its small jobs' p95, s | 31.3 | 25.1 | 27.8 |
| Its CPU on a machine, s | 29.8 | 29.5 | 32.4 |
| Its requests of a worker, and MB from peers | 4,668; 439 | 4,241; 468 | 5,467; 521 |
| Totals, s | **72.0** | | 52.1 |

**Bytes, requests and CPU fell, and the night hardly got shorter.** Scans now ended it: the month's was 90% done after 9 s of the first night, and ended after 31, waiting for the store. The model has no slow store.
These changes followed, and none has been timed alone.

| In the trace | Change |
|---|---|
| Totals' scan was 90% done sooner, at 24 s against 27, with half the blocks. It then waited 28 s for the store, against 13. One server sent most in both. Longer tasks put more reads on it at once, though we did not show that this was the cause | Longer tasks were removed. They can save about 1 s |
| The aggregate after it made 250,000 requests, against 9,000. Our guess is that parts of late tasks were duplicated, so that owners could not use the tasks' own runs | A late task of an exchange with owners is duplicated whole |
| Tasks that needed a megabyte still waited up to 8 s while the month's table was taken in. We had just given an intake its job's priority, which was a mistake | Every task's fetch passes an intake, and a smaller intake a larger one |
| One of the night's last stages had 103 splits of 1.6 s, where it had had 216 of 0.8 | Only splits of under 0.2 s are made longer after a wide stage |
| Two replicas won both nights | The limit on a replica's size grows with the pool, from 238 workers up |

What is left is mostly outside these rules: a full store, and an idle machine's tenth of a core. Of the exchange's own cost, each pair of workers still trades a request for each wide exchange, of 15 to 200 kB.
