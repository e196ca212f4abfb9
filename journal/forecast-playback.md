# The forecast plays the night forward

## The problem

Running jobs were forecast by the scheduler, and waiting ones by the wall time of their last runs.
Neither knew of the other, so a chain and a long job that could not both fit were green for 18 s.
A running job forgot its last run once a few tasks had been timed, which hid a skewed join's one
long task. And wall time says nothing of another size of pool or input.

## The design

Each job becomes a graph of stages, each with slot time and a least time. `Playback` runs all jobs
on one machine as fast as the pool, and ends a job no sooner than its longest chain of stages. That
takes n log n for n jobs, so the fewest workers that meet the deadlines is a binary search over it.

- **Least time** is a stage's mean split, or its longest task if that was over 1.5 times a slot's
  fair part. The longest task alone would not do: tasks are cut to the pool, so an even stage would
  seem unable to use a larger one.
- **Slot time understates a night,** since slots stand empty at barriers and while tasks fetch.
  `PoolOverhead` measures the factor while a job runs, and it is logged with the job's end. Slots
  that no job wanted are left out, or one long task would seem to fill the pool.
- **A shared stage** is in each reader's chain, but its work is divided among them.
- **Growth** was the ratio of the tables' whole sizes, which misses one large day among many. It is now [that of what is read](planning-ahead.md).

## Not chosen

- Running the real scheduler under the simulator would honour every tier, but takes far too long
  for the leader's loop.
- Slots shared out among all ready jobs at each event is quadratic in the jobs.

## What it does not know

Teams' weights, losses to come, and jobs that have yet to be submitted, unless the night repeats another.

## Measured on separate machines

The goal is 15% from a tenth of the way, and it is **missed**. These are the forecasts at each tenth
of [those nights](pool-of-220.md), against their real length.

| Night | 30 workers | 220 |
|---|---|---|
| The second, forecast from a first one on cold workers | +11 to +52% | +3 to +22% |
| The third, with losses and a failover that it could not foresee | -25 to +3% | -22 to -2% |

At five of the 36 readings there was none: two at the failover, and three early in a night on 220, for a
cause that was not traced.

## Tonight's pace

Four faults were found in how a last run was used, and mended together:

- A finished stage that had been quicker than last time still counted for the difference. What is left now follows the splits that are done.
- Stages were matched by id, which shifts when a job starts over to share an exchange. They are matched by label, and abandoned ones are left out.
- Nothing learned from tonight. `NightPace` compares all that is done with what it took last time, and scales the rest.
- One job that was planned but not yet ranked took the whole night's forecast away. That may be the cause that was not traced.

The error at each tenth, in percent, on one loaded machine:

| Night | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before: 30 s, after a cold night | +5 | +29 | +16 | +9 | +13 | +9 | +9 | +13 | +13 |
| Before: the next | -10 | +23 | +21 | +18 | +19 | +15 | +11 | +5 | +10 |
| After: after a cold night | -26 | +10 | -10 | -11 | -7 | -4 | -4 | -4 | 0 |
| After: the next | -29 | +9 | +9 | +6 | +4 | 0 | -2 | -2 | -3 |
| [800 jobs](spot-machines.md), a zone and the leader lost at 62% | -60 | -48 | -26 | -12 | -9 | -10 | +2 | +4 | +3 |
| The same, the pool doubled at 27% | +26 | +105 | +86 | +3 | -2 | -2 | +5 | -1 | 0 |
| The same, every worker replaced | -53 | -28 | -2 | +10 | +13 | +25 | +14 | +14 | +9 |

Jobs were still being submitted at the first tenth of the short nights, and until about the third of the long ones. The forecast knows neither those jobs nor workers that have yet to come, and takes a worker
that is being replaced for gone. So the goal is still **not shown** from a tenth of the way.

## Idle time does not follow the pace

On 220 workers a night after a colder one was forecast about 25% too short at half-way. Slot time fell by 30 to 40%, and the forecast shrank the empty slots by as much, though barriers and fetches take no less.
Six such pairs of nights were replayed from their stages' times, with a rough copy of the rule. The mean error at half-way was -20% as it was, -16% with idle time following the root of the pace, and -11% with it fixed, which was kept (`LastRun.atPace`).
It costs up to +32% at the first tenth. The next real night on 220 had -18% at worst, where the one before had -27%. The rest is probably that early stages gain most from warm code, so their pace flatters the later ones.

## The design was the limit: follow the last night's timeline

Clean second nights on 30 to 450 workers were still forecast 10 to 30% too short through their first half. Recorded nights showed four causes:

- Slots stand empty far more in a night's second half than in its first, and one factor for each job averaged that away.
- On 440 slots nearly every stage counted as one long task, so it told nothing of the pace until it ended. One task must now also be a quarter of its stage.
- At a tenth, some jobs had yet to come. Gathers all have one label, and were matched to the wrong table's.
- A worker that was being replaced counted as gone, and one slow answer from the store took the whole night's forecast away.

A model of barriers and fetches would need many constants. The last night has measured them all, so `PastNight` looks up the moment at which it had as much work left as tonight has,
and takes the time from there to its end. `Playback.fitted` stretches the jobs to that time, so new jobs, deadlines and other sizes of pool work as before.

Twenty pairs of recorded nights were replayed from their stages' times. Half were a cold night and the warm one after it, and five had losses or replacements.
The question was how to scale the time that is looked up:

| Scaled by | Readings over 15% off, of 180 | Nights with none, of 20 |
|---|--:|--:|
| Nothing | 34 | 8 |
| Tonight's slot time over last night's | 53 | 5 |
| The time on the clock so far | 21 | 9 |
| Slot time, for the busy part of the pool alone | 13 | 13 |
| CPU time | 7 | 17 |

Slot time includes waits for the store and for a shared core, which differ much between nights and cost a half-idle pool little. But CPU time would not see a slow store on a full pool.
So a pool that was at most half busy goes by CPU time, a full one by slot time, and those between by both.
Our first try looked up only the unfinished jobs' work. It was 66% off in a long night whose jobs ran in another order.

These pairs were replayed through the real class only after the rule was fixed. Each figure is the worst of a night's nine tenths, in percent:

| Nights | As forecast at the time | Replayed |
|---|---|---|
| Clean, on 220 | -31, -20, -23, -19, -14, -13 | -6, +9, **-18**, **+17**, +14, **+24** |
| Clean, on 450 | -31 | -12 |
| Clean, on 48 | -39; none for half of the other | -8, **+16** |
| With late losses, on 220 and 450 | -46, -44 | **-27**, **-22** |
| The same on 48 | -16, -37, -35 | -14, **-32**, **-20** |

All the clean ones follow a first night on cold workers, which is the hardest guide. A replay assumes that a stage's CPU time follows its splits, so it is smoother than the real thing.
What is left is mostly what no forecast can know: losses to come, and a stall of 5 s in one of two nights of 40. [The manual](../docs/contributing/scheduler.md#forecasts) has the real nights since.

## A statement that lacks a table

It cannot be planned, so its other tables counted by what had been added to them. A filter that moved to a larger old partition then left the page green.

| Option | Verdict |
|---|---|
| No forecast for any such statement | A job that waits for its input is usual, so the page would be amber all night |
| Stand in an empty table for each that the script creates | It does nothing for a job that waits for another's output |
| Count the largest partition | It misses a filter that widens, and one large old day spoils every night |
| **Plan each other table alone, under the conditions that bind without the rest** | Chosen (`FilteredScans`) |

That is an upper bound, and misses pruning through a subquery, a view or a join's keys. So a table that was pruned last time, and is not now, leaves the job with no forecast. It still counts for the workers that are needed.
The same holds for a filter that may await `SET VAR`.

That rule first had no test on a pool, and the first one found it wrong both ways. A variable with a default was trusted behind a temporary view, or once it was copied to another: three of five such scripts were forecast by the default's small partition.
And a variable `d` was found in any statement with that letter, which left a script that did not use it with no forecast. A statement now awaits a variable if it, or any temporary definition, names it as a word, and a copy awaits too.

Five jobs then ran in Chromium with a partition of four times the usual size, and the leader was killed under each: a query, a script, one that waits, one whose later statement reads it, and one with a variable behind a view.
The page was amber after 1.0 to 1.3 s, and never green again. Each missed its deadline.
