# The disks as a budget

## The problem

A chain of 36 joins and windows (110 stages, of 0.8 GB each) took 350 s on six workers with 1.5 GB of disk each. With one of them wiped every 25 s it made no progress.
It first wrote all 37 side scans, 70% of the disks. Each loss repaired those at once, and no checkpoint had room.

## Where the order of stages is decided

| Option | Why not, or why |
|---|---|
| The planner cuts a stage only when its reader is near | It knows neither the disks nor which joins will be copies. Ten copied sides are ten joins deep and all needed at once, so it would add barriers to clean jobs. Repairs would need a second rule |
| The planner says how many barriers away each reader is | The same guess, with a new stored field |
| **The planner lists wanted stages in order of need; the scheduler has a window of bytes (kept)** | Under the window nothing changes, so small jobs are as before. First runs and repairs share one list |

Only the last was built. The window counts the stages *between* the first unfinished one and the candidate, so the next always runs and fills the first one's tail.
A finished stage stays first until the planner has answered. Otherwise each barrier would let one more scan through.

## What each change gained

The long job of `scripts/simulate contest steady`, nine seeds, in seconds. A clean run takes 204. Stages are 1.05 GB there, so its disks are tighter than the real ones.

| Change, on top of those above | A wipe every 25 s | Every 15 s |
|---|---|---|
| The window; checkpoints known by their copies; an over-budget job deletes read stages | 271 to never, median 573 | 809 to never, median never |
| A refused write evicts the last checkpoint only if no disk has room | 263 to 694, median 344 | 416 to never, median never |
| A stage whose first run is worth a copy becomes a checkpoint | 271 to 2,083, median 319 | 326 to never, median 896 |
| Stages that are made again are judged again; deleted stages count in full; no copies of far stages | 257 to 309, median 292 | 261 to 517, median 278 |
| All stages behind an over-budget job count in full (eight seeds; the last column is every 17 s) | 253 to 277, median 259 | 259 to 266 |

The traces showed three ways to lose everything. A full disk evicted the checkpoint together with spent runs. A job that had gone back to its start took no checkpoint on the way, so the next loss sent it back again.
And several half-copied checkpoints shared the room that one needed; the least whole is now given up first.

The last row came from real processes. Without it the model was content, but the real job was at 80% after 900 s, with 2,204 slot-seconds redone. The rule assumed that a loss costs one worker's share of the stages since the checkpoint.
They were evicted before the next loss, which then cost all of them.

The next real run reached 97% in 480 s, and then lost everything. So near its end, no stage was worth a copy. Its repair then outlasted the time between losses, filled the disks, and evicted the checkpoint.
The model showed the same once its planner underestimated by three times, as the real one does: one seed of six took 895 s. Two changes brought all of eight to between 256 and 267 s.
A checkpoint that has been whole now goes after everything else, which alone left that seed. And a stage is one if its repair would meet another loss one time in five.

On real processes the job then took 431 s under 17 wipes, against 308 s clean, with 119 slot-seconds redone or discarded and the right bytes. Each is one run, on a loaded machine.

## Peak disk

The goal was a third of 8.7 GB, which is 3.5 stages. A stage's input and output are two, and a checkpoint on peers is two more. With the side scans that is 3.6 GB, and more while the next checkpoint is taken.
Only checkpoints in the store could reach the goal; [checkpoints](checkpoints.md) models them.

| Clean, on real processes | Peak, GB | Between checkpoints, GB | Written, GB |
|---|--:|--:|--:|
| Before | 8.7 | | 104 |
| The window alone (first 100 s) | 6.6 | 4 to 6 | |
| Also deleting read stages of up to a fifth of the job | 6.6 | 3.5 | 78 |
| Up to two fifths, and for as long as a job that was once over its budget lasts (kept) | 3.9 | | 79 |

The last two took 308 and 304 s on a loaded machine. The job had taken 315 s on a quiet one.

With ample disks a deep job now holds more than it did (20% of what it writes, against 13%), since stages stay until two checkpoints shield them. Its times in `contest deep` are the same to three digits.

## Rules that went

The pressed checkpoint and its constant, the second kind of copied stage, the interval that went with the root of the rate of loss, and the second, "trusted" estimate of that rate.

Constants went from 81 to 80. Rules did not fall: with [slow machines](slow-peers.md), the manual's tables of failures, copies and disks went from 44 rows to 60, some of which had been prose.

## The full night

`contest night` was traced, and not tuned. On seed 2 (1.34 times its floor) two things showed. The largest exchange has splits of 1.8 GB, so the twelve that a worker fetches at once spill, and the disks reach 92% of their speed.
And the last quarter is all exchanges, with cores 52 to 72% busy. The same night shrunk to 60 workers takes 1.22 to 1.31 (four seeds), so most of the loss comes with width.

## Three runs that seemed to stall

Three wiped runs of de3729a1, side by side on one machine, had not ended at 520 s. A lone run of the same scheduler took 293 s. The driver kept nothing of a run that timed out, so it now prints the useful slot time after each fifth.

97dda6e6 was run so again, on seeds 5101, 61873 and 42209, and stopped at 560 s. **None had stalled:** each did 200 to 240 useful slot-seconds in every fifth.
The pools shared one physical disk, which moved 600 GB and was busy for 500 of those seconds. Clean runs side by side took 365 to 373 s. So such pools must be timed one at a time.

On a machine with a load of 100, seed 5101 ended after 671 s and 26 wipes, with the right answer and 348 slot-seconds redone or discarded.

## A job that outruns its checkpoints

Looking for that stall, we slowed the model's disks, and found a real one. At 30 MB/s the job never passed a fifth of its work. The traces showed two causes.

- It went on while its copies lagged. Three checkpoints were then half copied, none shielded anything, and together they filled the disks.
- After a loss, the dead worker's partner alone had a third of the checkpoint, and had to send it to one other. That took longer than the next wipe did to come.

These are in seconds, one for each seed, with a wipe every 25 s. A percentage is how far the job had got after 4,000 s.

| | 100 MB/s (clean 292) | 30 MB/s (clean 990) |
|---|---|---|
| Before | 518, 511 | 12%, 14% |
| Later stages wait for the copies | 565, 640 | 15%, 28% |
| Each run is copied by itself, to the worker with least of the stage | 437, 466 | 20%, 17% |
| **Both (kept)** | 458, 494 | 2,563, 2,459 |
| Both, and the last whole checkpoint's copies go first | 464, 444 | 2,596, 2,486 |
| As that, but the checkpoint's own readers do not wait | 451, 469 | 81%, 2,806 |

The two middle rows also had the copies in that order. At 200 MB/s a wipe every 25 s costs what it did (275 to 287 s), and one every 6 s now takes 460 to 504 s, where two seeds of three never ended.
With a wipe every 4 s the job still does not end, and on disks of 1 GB one seed of three does not.

Scattered copies lose some run to any two losses at once, which partners are there to prevent. So both rules apply only to a job that has held a quarter of the disks, and only while a worker has a chance of one in ten of going within a minute. Clean runs are as they were.

## A loss just after a change of leader

On real processes, a long job of half the size was wiped every 25 s, and its leader was restarted 3 and 4 s before two of the wipes. Both new leaders knew the last checkpoint by its copies, and no loss reached behind it.
But the first never saw that wipe, since the worker had yet to register. It took losses for rare, deleted the stages that had been read, and took no checkpoint. The next wipe cost six whole stages, and about 75 s. The answer was right.

Handing the rate over would need a new stored field. So while an inherited job has held a quarter of the disks, the change of leader itself counts as one loss. In the model, with the leader dying just before every third wipe (three seeds):

| Disks | Before, s | After, s |
|---|---|---|
| 200 MB/s | 427 to 466 | 283 to 289 |
| 100 MB/s | 762 to 895 | 473 to 512 |
| 100 MB/s, one change of leader and no wipe | 293 | 316 |

## The count

The manual's tables of failures, copies and disks have 55 rows, against 43 in 0.5.0. The three rules above, and the one for [a pool that heals](slow-peers.md#a-probe-in-place-of-a-term), are not among them. `Tuning` has 82 constants, against 81. So the goal of fewer is missed.

At 97dda6e6, seeds 1 to 3, 10 to 13, 16 and 17 took 1.12 to 1.35 times their floors, with a median of 1.15. The rest of 20 were stopped for lack of cores.
Seeds 9 and 10 had taken 2.14 and 2.87 [while read stages were deleted](memory-window.md#what-else-was-tried). At f3e4be71 they take 1.39 and 1.35, and bench no worker. They leave 15 and 13% of slot time idle beside ready work, which was not traced.
