# Small waits in statements and scans

## The problem

A small statement took 190 ms, and a scan of a table after many merges 50 ms more than one of a fresh table, whatever its width. The leader's profile of CPU was flat.

A profile of wall time showed nothing either, since it does not sample parked virtual threads. The JDK's `ThreadSleep` events did: on a loaded machine, 100 statements slept 307 times, for 3.2 s.
Iceberg 1.12 submits a step's tasks, asks whether they are done, and otherwise sleeps for 10 ms (`Tasks.waitFor`). A commit has about five such steps, and a scan with delete files one.

## The changes

| Change | What it does |
|---|---|
| Waiting futures (`ManifestThreads`) | A future waits when it is asked whether it is done. The threads, the requests and their order are as before |
| Dealt files (`Splits.cutEvenly`) | A merged table had 16 large files and 32 small ones, which made nine splits for eight slots. Small files now join the large ones' splits, if that adds at most a quarter |
| More writers (`FileLayout`) | One task sorted and wrote up to a million rows of small partitions. They now move to about eight, if over 65,536 lie beside the largest partition |

## Every run

`54c4ff1f` is before, and `76ee83f8` has all three. They took turns three times on a 32-core AMD EPYC. Four benchmarks ran at once, each on its own eight cores but on one disk, so these times may read high. All answers agreed.

| | Before | Waiting futures alone | All three | Aim |
|---|---|---|---|---|
| 100 small statements, a pool's first round, s | 31.6, 32.9, 31.5 | | 29.2, 26.7, 26.8 | |
| Its second | 23.7, 23.8, 23.9 | | 22.0, 20.5, 20.5 | |
| Its third | 21.0, 21.3, 22.0 | | 19.5, 21.6, 18.7 | 10 |
| Requests for each, in the third | 26.4, 26.4, 26.5 | | 26.2, 26.4, 26.1 | 20 |
| A merge of `merge_nights.py --rows 8000000`, mean of 30, s | 0.93, 0.97, 0.97 | 0.90, 0.90, 0.93 | 0.84, 0.82, 0.82 | |
| Then six columns, ms; those of a fresh table | 363, 407, 368; 295, 331, 320 | 362, 359, 379; 305, 305, 318 | 389, 389, 388; 320, 326, 312 | |
| Their ratios | 1.23, 1.23, 1.15 | 1.19, 1.18, 1.19 | 1.22, 1.19, 1.24 | 1.3 |
| One column, ms; that of a fresh table | 160, 173, 164; 105, 118, 114 | 149, 170, 175; 108, 138, 126 | 172, 177, 144; 119, 136, 105 | |
| Their ratios | 1.52, 1.47, 1.43 | 1.37, 1.23, 1.40 | 1.45, 1.30, 1.37 | 1.3 |

`bench/shapes/changes.py --seed 91453 --scale 0.7` gave these seconds, for each pool's second and third round. Spark 4.1 wrote deletion vectors.

| | Before | Waiting futures alone | All three | Spark |
|---|---|---|---|---|
| `MERGE` of 1%, second | 0.98, 1.05, 1.11 | 1.02, 1.20, 0.96 | 1.14, 1.01, 1.10 | 2.72, 2.97, 2.80 |
| Third | 0.83, 1.20, 0.87 | 0.89, 0.94, 0.89 | 0.94, 0.93, 0.96 | 2.12, 2.45, 2.45 |
| `DELETE` of 200 customers, second | 0.42, 0.47, 0.49 | 0.41, 0.37, 0.44 | 0.42, 0.42, 0.37 | 0.43, 0.51, 0.44 |
| Third | 0.37, 0.45, 0.39 | 0.40, 0.39, 0.48 | 0.38, 0.32, 0.34 | 0.43, 0.48, 0.40 |

**Only the aim for wide scans is met.** By the third rounds, the `MERGE` is 2.6 times as fast as Spark's and the `DELETE` 1.2 times, where three was the aim.

## What each gained

| Change | Gain |
|---|---|
| Waiting futures | About 2 s of the 100 statements, whose tables are too small for the other changes. 40 ms of a nightly merge, and 10 ms of a merged table's scan |
| Dealt files | **None that shows in the scans.** The guess that the ninth split was their cost was wrong. The `DELETE` may have gained 50 ms, which is within its noise |
| More writers | With the dealt files, 80 ms of a nightly merge. The two were not timed apart. The `MERGE` of the shapes gained nothing, and may have lost 50 ms |

## Not built

| Option | Why not |
|---|---|
| Run the library's tasks on the caller's thread | A leader with no manifest at hand would fetch them one by one |
| Spare the sleep of `ParallelIterable`, 48 of the 307 | It makes its own futures. Parsing in turn would give back much of the 10 ms |
| Remember a small table's parsed version, as a large one's is | It would help the benchmark's repeated scans, and not the first scan after a merge |
| Fewer requests | Those that are left guard a commit or a restore: see [the eased guards](eased-guards.md) |
