# Slow machines at the ends of stages

## The problem

On 220 one-core machines, stages at owners took many times their slot time over the pool's slots. A stage's account sums its tasks, so it could not say why.
Each stage now keeps [its tail](../docs/accounts.md#the-tail). These are of one warm night of 44.9 s, and one totals of 43.3 s, before the changes below.

| Stage | 50, 90, 99 and 100% done, s | Its last tasks |
|---|---|---|
| Totals' aggregate | 1.4, 4.0, 7.9, 12.3 | At owners that were 5.6 and 4.2 times as slow as the pool. They waited 2.0 and 4.6 s for input that they should have taken in already |
| Two combines in place on the month | 0.8, 1.4, 2.2, 4.5 and 1.9, 4.0, 6.0, 9.8 | The same split, on the same worker, four times as slow. It waited at the leader behind other jobs' splits |
| A join in place on the month | 3.1, 4.2, 6.3, 7.7 | Taken from their owners. They waited 3.4 and 4.2 s for their input, and ran for 0.6 and 0.4 |
| A gather of a day | 5.5, 6.5, 7.1, 7.1 | They waited over 6 s for 22 MB, while all holders were scanning |
| The month's gather | 5.9, 9.2, 11.5, 12.0 | On workers of ordinary speed, assigned after 8 and 9 s |

So slow owners do end totals and the stages in place. **We had guessed that they also end the month's gather, and that was wrong:** its last tasks were waiting for their turn.

A worker's CPU for each byte moved correlated at 0.6 to 0.8 between four runs on an earlier pool. Some machines stay slow, and others are slow for one run.

## The options

| Option | Verdict |
|---|---|
| **Tasks run ten steps nicer than serving, fetching and folds** | Kept. A slow owner then scans only with the time that its intake leaves, and no speed need be measured |
| **A slow owner's backlog is weighed by its slowness, and its splits are taken over from the producers** | Kept. Before, they moved only after no owner at all had taken a split for about 4 s. `IntakeRoundsTest` counts the moves. It has not been timed |
| More stealing of splits in place | Not built. Their one holder must send them, and the join above shows what that costs. They now stay, unless their holder is stuck, until three of the stage's tasks have been timed |
| Ranges of buckets in proportion to speed | Not built, and the likely cure for stages in place. All shared tables must have the same edges, or their joins move rows. So speeds would have to be frozen and logged before the first scan |
| Readers that start on each range as its gather ends, or no gather at all | Not built. Readers are cut from the gather's summary |

On loopback no thread is made nicer, since such a worker shares its cores with other programs.

## What neither change touches

In totals, the median worker's machine spent 10.1 s of CPU outside our processes on 220, and 5.8 s on 30, for the same bytes. It made 1,300 requests against 250.
Slots were not short of work in that scan: both pools used a little under four fifths of their cores.

Totals' scan also ended 2.3 s after its last task, and 5.0 s after it in a later run. Summaries are collected in that time, and why they took so long is not known.
