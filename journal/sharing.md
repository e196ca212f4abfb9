# Sharing: short jobs, deadlines and fair shares

## The problem

Three wishes pull apart. Short jobs should go first. Deadlines that can be met should be. And a team
that floods the pool with either must not take another's share. Figures are from the `sharing` and
`small` contests.

## Shares

Sharing each instant would keep all 80 jobs half done, with all their runs at risk. So jobs run mostly
one after another, smallest first, and each team's lag behind its share is only counted. A team goes
first once its lag passes a fraction of the work that it has left. The allowance shrinks to nothing as
its work does, so it ends about when strict sharing would have ended it.

The test is one large job beside a team that offers twice the pool in small jobs. Fair is 50%.

| Rule | Small jobs | With early deadlines |
|---|---|---|
| One credit of 2% of the night; owed at half of what is left (`ea43047`) | 41.8% | 29.6% |
| A separate debt for time taken ahead of others, repaid at the team's share (`4289fdb`) | 41.3% | 35.4% |
| Credit against the others' remaining work; owed at a quarter | 39.5% | 46.6% |
| The same, with hysteresis and stale tasks taken back (`969d53f`) | 49.4% | 49.5% |

What we had wrong:

- At one half, the victim needs the whole pool from then on to end on time, so each barrier makes it
  late. At a quarter it needs two thirds.
- The separate debt let the flood use its whole share ahead of others for ever, so the victim never won
  back what it had lent. A trace of the two accounts showed this; the totals did not.
- A queued task keeps the priority that it was sent with. The victim changed tier every few seconds, and
  its stages waited on tasks that were being overtaken. The last row changed two things at once, so we
  cannot say which mattered more.

## Deadlines

Half of a night's jobs get deadlines that one known schedule meets with 15% to spare.

| Rule | Missed in a night |
|---|---|
| Earliest first once at risk | 7 (3 to 8) |
| Deadlines may borrow more than short jobs, and hopeless ones earn no place | 1 (1 to 2) |
| Deadlines are ordered on the workers too, and may stop a task (`f11e2ed`) | 1 (0 to 1) |
| Everyone's tasks are kept within the tightest slack (`128742f`) | 0 (0 to 1) |

We expected the order of jobs to matter. What mattered was the wait at each barrier, for slots that other
jobs had filled with one-minute tasks. Stopping tasks changed nothing until deadlines were ordered among
themselves, as the slots were held by the next deadline. One seed in ten still misses one deadline, by 2 s:
82 s for a job that takes 67 s on an empty pool.

## Short jobs

A short job's slowdown is the same wait, at each of its barriers. Two-minute night, arrivals spread, 95th
percentile:

| While short jobs are arriving, tasks take at most | Slowdown | Makespan / packed |
|---|---|---|
| 0.4 s (no rule) | 6.6 | 1.037 |
| 120 ms | 3.0 | 1.041 |
| 90 ms (chosen) | 2.2 | 1.046 |
| 70 ms | 2.2 | 1.046 |

The first row is of 5 seeds, the others of 9.

**Real processes miss the goal of 3.** With the large jobs submitted four times over and the 56 small ones
spread through the first 33 s, the slowdown was 4.8 at the median, and 10.5 and 8.7 at the 95th
percentile (two runs, of 60 and 46 s, on a machine loaded by other work). A real small job takes 0.2 s
alone and has four or five barriers, while one split of a large job takes 70 to 300 ms and cannot be
shortened by the scheduler. The model's splits are 40 ms. Meeting the goal needs a worker that can pause
a task between batches, which was not built.
