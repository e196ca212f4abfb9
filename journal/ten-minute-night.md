# A disk-bound night of ten minutes

## The problem

Every timed night had lasted about a minute, and had fitted the workers' memory. A real one is long, is bound by its disks, and loses machines late.
The goals were 1.05 and 1.2 times the ideal for losing 5% and 30% of the workers, and four times Comet's speed. The *ideal* is the clean time, scaled by the capacity that was lost.

## Method

Twenty two-core workers of two slots, six stores and three coordinators each had a machine. Each store held one part of `night,scale=1,seed=30711`.

```sh
n=night+private+x5
bench/drive run pool "$HOST" /var/tmp/drive --name ten \
  "daybreak memory=1600m cache=500m disk-rate=12m night:warm $n $n:destroyx30%@50%..100% $n:destroyx5%@50%..100%"
```

At 125 MB/s such a worker is bound by its cores, so the cap is 12. Comet ran on an equal pool, with `memory=3g cache=1500m`, and lost its six workers from 1,200 to 2,400 s.
It had more memory because the kernel killed its executors with less, and it still killed one. The cap does not bind buffered writes, which Comet's are. Both of those favour Comet. The very slow disks favour us.

## Results

Each row is one run, on one seed. [Three seeds](#three-seeds) came later, and showed that these ratios had been lucky.

| | Makespan, s | Over the ideal | Workers' CPU, s | Disks wrote, GB | Read, GB | Redone or discarded, slot-s |
|---|--:|--:|--:|--:|--:|--:|
| 210bd811, clean | 770 | | 9,840 | 108 | 58 | 468 |
| 5% lost | 789 | 1.01 | 9,310 | 111 | 50 | 682 |
| 30% lost | 851 | 1.00 | 9,214 | 115 | 64 | 848 |
| aaf2ffc2, clean | 491 | | 8,632 | 62 | 7 | 90 |
| 5% lost | 499 | 1.00 | 9,137 | 67 | 12 | 39 |
| 30% lost | 523 | 0.96 | 8,926 | 62 | 6 | 164 |
| Comet, 30% lost | Over 4,200 | | 31,203 | 275 | 412 | |

All of Daybreak's answers were right. Comet had 398 of its 400 jobs done and right when it was stopped. Comet has no clean run of this length, and so no ideal.

**The ratios to the ideal flatter us.** The clean night of 210bd811 thrashed: its cores were busy for a third of it, so losing some cost little. It also benched a sound worker twelve times.
[The memory window](memory-window.md#on-twenty-machines-the-window-stood-open) and [slow machines](slow-peers.md#a-probe-in-place-of-a-term) have the causes, and what was done.

aaf2ffc2 has those changes and fewer exchange bytes. It ran on the pool that Comet had used, with one coordinator, so its gain of 36% is not from turns on one pool, and is not divided among the changes.
The disks' bytes do not depend on the machines' speed: it wrote 42% fewer and read 88% fewer. The night now lasts eight minutes, so the goal's ten need seven rounds.

One round, without losses:

| | Private tables, first night, s | Second night, s | Shared tables, s |
|---|--:|--:|--:|
| 210bd811 | 178 | 117 | 458, as a first night |
| 6d8d466a, which remade hot disks' runs and still timed the page cache | 148 | 138 | 175, as a third |
| aaf2ffc2 | 109 | | |
| Comet, with `cache=500m`; the kernel killed two executors | 909 | | |

## Three seeds

The rows above are single runs on one seed, of a night that had shrunk to eight minutes. One machine cannot hold twenty workers with disks of their own, and their stores.

**Do the ratios to the ideal hold on fresh seeds, over a full ten minutes?** Three such pools, each with its own seed and machines, run seven rounds.

They did not. The seeds are 40110, 40247 and 40384, each pool had one coordinator, and every answer was right. The second series ran on the same machines, after the first.

| Seconds, and times the ideal | Clean | 5% lost | 30% lost |
|---|---|---|---|
| f3e4be71 | 624, 653, 617 | 830, 777, 703: **1.17** (1.12 to 1.31) | 958, 952, 924: **1.35** (1.32 to 1.39) |
| With the change of 723fbf48 alone | 642, 687, 643 | 623, 662, 693: **0.96** (0.95 to 1.06) | 785, 676, 761: **1.07** (0.89 to 1.10) |

| GB, medians | Between workers | Disks wrote | Disks read |
|---|--:|--:|--:|
| f3e4be71: clean; 30% lost | 249; 287 | 69; 106 | 11; 24 |
| With the change | 233; 246 | 61; 73 | 11; 16 |

The clean nights took 3 to 5% longer with the change, though they moved and wrote less. The hosts may have been busier, and the changed coordinators ran without their cache. We did not tell these apart.
A night with losses can beat its ideal because the clean one leaves cores idle: it is bound by its disks only in part, which are busy for about half of it. The cores are busy for 60%.

### Whole scans were copied

The losses took under two minutes of slot time with them, yet the night was 300 s longer. After the last, a month's job took 40 s where it had taken 12.
Its scan of 4.2 GB had been copied whole, which overflowed the memory onto disks of 12 MB/s. A few had been copied in the clean night too, where no rule should have thought it worth while.

Our first guess was that a copy is priced by the network alone. We added the disks' time to its price, and logged each decision. That run was stopped after its warm-up, since the log showed the real cause.

A run is priced by its waits for the store, as a multiple of its slot time. Tasks report their waits as they go, and their slot time only at their end.
So a stage's first run was charged with the waits of all that had begun. Among 54 large stages the multiple had a median of 3 and reached 117, where the month's whole scan has 1.1.
It counts twice, for the work and for the time that the run is needed, and the first run decides whether the stage is a checkpoint.

The waits are now set against at least a tenth of the stage. The price for the disks was not needed, and was not kept.
