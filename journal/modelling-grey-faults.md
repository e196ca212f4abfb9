# Steady loss and grey faults, in the model and the driver

## The problem

On real processes a long job stalled under a wipe every 25 s, and one disk at 2 MB/s made a night three to seven times as long. Each such run takes minutes, and a quiet machine.
The model of a pool could show neither: its disks never filled, and a fetch was booked ahead on every queue, so it could not be given up.

## The model

| Option | Why not |
|---|---|
| Run the worker's real control logic | It asks each holder by itself. That is too slow for 600 workers, and a second model would drift from the first |
| Slow the booked queues | A cancelled task would still cost its hours on the crawling disk, so no remedy could ever show a gain |
| **Keep the bookings, and add a leg through a throttle for each fetch that a fault holds up** | Chosen. A leg can be cancelled. Without grey faults there are none, and the clean and losing nights gave the same figures as before |

Workers obey the leader's lists of holders only for machines that a fault strikes at some time. For all, that would be 29 million entries on 600 workers.

With the scheduler of 0.5.0, by medians of three seeds:

| | Real processes | The model |
|---|---|---|
| The long job, clean | 315 and 350 s; 8.7 GB of disk | 273 s; 8.2 GB |
| With a wipe every 25 s | Stalls, or fails as `DISK_FULL` | Stalls for 650 s or more, then fails so |
| A short night with one crawling disk | 3.4 to 7.4 times clean | Over 20 times |
| With one worker stopped 90% of the time | 1.3 to 1.7 | 1.26 |
| With a one-way partition | 1.5 to 2.0 | 2.55 |

The long job's stages were sized by hand from the real run's bytes, so only its stall is a prediction. The model's short night had 5.6 GB of runs where the real one had 3.2, and was then shrunk by three tenths.
It is harsher than real processes, and is of use to rank remedies, not to predict their times.

## The driver

- **Every machine works out the same strikes** from the timetable and a seed, so steady loss needs no machine to command another.
- **Packets are dropped by nftables.** `netem` would need no further program, but the kernel that was at hand lacks it.
- **The control's pools share the coordinators' machines and the client,** on ports of their own. Putting coordinators on each pool's stores would have slowed the control, and flattered the large pool.
  No store checks outputs until every pool has ended.
- **Totals is made twice.** A control's pool reads only its own stores' parts. That gave wrong answers for totals, whose every part has rows of every key, so `group` makes a whole workload for each pool.
- **Machines poll less often in a large pool.** At three to ten times a second each, 665 machines would have asked the store that holds the pool's records 2,000 to 6,600 times a second. They now share 300.
- **A night of writes is checked by reading back.** Checking files, as for queries, would mean applying delete files in the driver. So each engine reads its own tables after the clock has stopped, and a bug that
  its writer and reader share would pass.

The control and several workers on a machine have run only on four machines' namespaces, as two pools of two.
