# Many jobs on slow disks

## The problem

Six rounds of the night with private tables, 480 jobs, were modelled on 20 workers with 530 MB for runs and disks of 24 MB/s (`contest steady`, the last table). Their tasks need 350 s of CPU, and the night took 1,663 s.
Every job fits the pool's memory, yet 557 GB went to and from the disks, for 363 GB of runs.

The pool thrashed. A slot that waited for a disk was given a scan of one more job, whose runs pushed out more. Ninety jobs held runs at once. And among 480 jobs even one of 5 GB counts as short, so it got a crew of two.

## Options

Each cell is one seed, or two.

| | Seconds | Through the disks, GB | Peak disk, GB |
|---|---|---|---|
| Before | 1,663 | 557 | 202 |
| Wide crews alone | 1,466; 1,571 | 510; 502 | 183; 186 |
| A window by rank alone, worked out afresh each time | 1,372 | 378 | 46 |
| A job that is let in stays in; crews that it fills to half | 864 | 186 | 27 |
| The same, knowing the disks' speed from the start | 968 | 189 | 26 |
| Crews that it fills to a tenth, and a window of three quarters of the memory **(kept)** | 684; 568 | 91; 85 | 21; 16 |
| A window of all the memory | 717; 715 | 124; 139 | 20; 17 |
| Crews that it fills to a fiftieth | 601; 599 | 79; 75 | 21; 19 |
| The kept rule, also deleting each stage once it is read | 559; 524 | 60; 57 | 18; 13 |

Ranks change as jobs run, so a window by rank alone left many jobs half begun. Deleting gains a tenth, but makes a loss cost a job all of its work, and was left out.
As it was committed, three seeds take 558 to 611 s. The mean job ends after 81 to 97 s, where it ended after 286.

## Where it applies

On fast disks a full pool is worth more than the writes. The window first took any job whose runs would take longer to write *and* read than to compute. With disks of 100 MB/s, about at that line, the night took 426 and 398 s with it, and 428 and 443 s without.
But a disk's measured speed is already halved by the writes beside it, so that also caught the [full night](full-night.md), whose seed 3 went from 1.14 to 1.25 times its floor. Now only reading counts, and jobs of over twice the memory are left alone. That seed takes 1.15.

## Losses

Without 5% of the workers, lost over its second half, that night takes 1.00 to 1.05 times the ideal. Without 30% it takes 1.09 to 1.15 times. Under the first rule, one seed took 1.34.

## On real processes

Three rounds of `night+private` at scale 0.25 ran on `bench/drive local`, with six one-slot workers and `memory=600m cache=100m disk-rate=3m`. Each row is one run on a new cluster, and every answer was right.
The machine was loaded, and more so for the first row, so the bytes are sound and the times are not. The second row has the first rule.

| | Seconds | Written, GB | Read, GB | Peak disk, GB |
|---|--:|--:|--:|--:|
| f0a7e080 | 307 | 1.7 | 1.0 | 1.3 |
| With the window | 194 | 1.2 | 0.1 | 0.5 |

In the second, the cores had no task for 27% of the time, and we guessed that the window was too narrow. It also named a sound worker as slow, probably as one of the few whose disks had to read. A disk is now compared with those that have read.

## On twenty machines the window stood open

210bd811 ran five rounds of that night on 20 two-core machines, with `memory=1600m cache=500m disk-rate=12m`. It took 770 s, though each core was busy for 246. The disks wrote 107 GB and read 58, of 187 GB that moved.
Six jobs of 2.4 to 4.7 GB began within 20 s, in a window of 7.9 GB. So it was not too narrow, as we had guessed. It had three holes, none of which the model had.

| Hole | Mended by |
|---|---|
| Reads from the page cache counted as the disk's. A disk of 12 MB/s seemed to read over 60, and no job outran it | Timing only reads past the cache, and probing three disks once the jobs' runs outgrow the memory |
| Tasks that wait for a disk hold their slots: one scan took 725 slot-seconds for 40 of CPU. So the more the pool thrashed, the fewer jobs outran the disks | Judging a job by its CPU time |
| A scan that joins a small stage has an input, and was never held back | Holding any stage that reads the store |

With shared tables the same pool took 458 s for one round, against 178 s with private ones: the month was held twice, and read from the disks by each job. A shared exchange that outruns the disks and would not fit is now given up.

### What else was tried

The model showed one more cause. A worker that overflowed by a few MB wrote half of its memory, and every reader then waited for that one disk.
These are of two rounds on 20 modelled workers, whose floor is 118 s: the mean of four seeds, which differ by a fifth. The model now writes runs that have been read past the cache, as workers do. That alone took the first row from 206 s.

| | Clean, s | With 30% lost, s |
|---|--:|--:|
| 210bd811 | 187 | 238 |
| A stage's files start at a sixteenth of the memory, and double | 159 | 181 |
| That, and runs on a few hot disks are made again | 155 | 186 |
| The doubling, and stages are deleted once read | 154 | 199 |
| A file is as large as all that is on the disk | 182 | 232 |
| It is half as large as the unread runs there **(kept)** | 164 | 184 |
| That, the first two holes mended, and small jobs pass a large one only with a tenth of the memory (three seeds) **(kept)** | 160 | 185 |
| The third hole too (three seeds) **(kept)** | 145 | 171 |
| The first job that waits may scan until the window is full | 154 | |

Files that double for each stage cost the [full night](full-night.md) on 60 workers 5%, by their short reads. The kept rule costs it nothing.

Remaking and deleting are at a4df905f. They were removed, since neither showed a gain on real workers and each did harm.

- Remaking slowed an exchange on four equally busy disks from 1.22 to 1.51 times its floor. On the twenty machines, with the first hole still open, it redid 178 slot-seconds of a clean night, which took 138 s against 117.
- Deleting made a sound worker's benching cost a job all of its work. Two seeds of the full night then took 2.1 and 2.9 times their floor.

On a quiet machine, six one-slot workers with `memory=700m cache=200m disk-rate=6m` ran one round at scale 0.7, on new clusters. 210bd811 took 171 and 172 s, and a4df905f 125, 85 and 108.
Without its remaking it took 101 and 70, and without its deleting 120, 64 and 118. Second nights took either 32 to 61 s or 89 to 173, with no regard to those two rules.
Once only the disk's own reads were timed, two nights wrote 0.4 and 0.2 GB, where 210bd811 had written 2.2 and 2.7. That machine was loaded, so their times say nothing.
