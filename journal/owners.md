# Owners that take in runs before the barrier

## The problem

On 220 one-core machines (db0c7c3a), nothing of a large exchange moved until its scan had ended.

| | Scan, s | Then | Its slots' work, slot-s |
|---|--:|---|--:|
| Totals | 35.5 | The aggregate took 25 s, in 512 splits for 440 slots. It fetched 162 GB of a stage of 139, read 121 GB from disks and wrote 33 | 2,013 |
| The month's shared table | 39.4 | The gather took 15 s | 686 |

Both scans had long stretches in which the pool waited for one store, with its cores and links idle.
[Early pull](placement.md#a-strict-barrier-consumers-that-hold-slots-or-early-pull) had lost before: consumers ran elsewhere, and pulled bytes went to disk.

## The options

| Option | Verdict |
|---|---|
| A logged stage whose splits each read one owner's buckets of one wave of producers | Not built. Its results are ordinary runs, which is attractive. But it must be cut before any summary, so a hot bucket lands on one worker. One slow split holds up its whole wave, scans must be reordered into waves, and a gathered table would no longer have each key's rows together |
| Consumers that start early, and wait between rounds | Not built. They keep their memory throughout, and cannot be cut to the real sizes |
| **The plan logs how buckets are divided, and each range's worker keeps a private intake** | Kept |

An intake is a cache. So the log, lineage, repairs, copies and drains are unchanged, the next stage is still cut from the summary, and any
fault costs only a fetch. What made early pull lose is met directly: the next stage's splits are cut at the owners' edges and placed there, and an
intake stops when its memory is full.

Which worker has a range is not logged. Like runs and tasks, a new leader learns it from the workers.

## What is delicate

- **A fold has the rows of an arbitrary set of runs,** which is no aligned range. It is never served to a peer or offered after a restart. In a task's
  cover it counts for all of its runs or for none, so it is given up whole if the only run of a gap overlaps it. `IntakesTest` has that scene.
- **A failed request of an intake accuses nobody.** It may be half a minute old by the time that a task needs that holder.
- **Hot buckets are not known in advance.** A holder refuses an owner three times an even share, and the hot bucket is cut among tasks as before.

## The tail of totals

A split of a large input was made long so that its reads of the holders' disks would be, which gave 512 splits for 440 slots. Shorter reads broke the bound at 40 TB.
Cutting each owner's range into a whole number of splits for each of its slots gives 440, with reads no shorter. A task also finds its input there, and does not begin with a fetch of 270 MB.

## Buckets

With 16,384 buckets a block of totals has 73 rows, and the 220 machines moved 219 million of them. One thread wrote tasks of 1.2 million rows of two numbers, and
combined one bucket of 18 billion rows. These are nanoseconds of CPU a row, in two warm rounds on a busy machine, and bytes with the index.

| Buckets | Writing | Bytes a row | A fold, at 50 rows a key | Combining keys that never repeat |
|--:|--:|--:|--:|--:|
| 16,384 | 31, 33 | 8.4 | 16, 25 | 47, 57 |
| 8,192 | 25, 28 | 7.8 | 21, 25 | 63, 60 |
| 4,096 | 18, 20 | 7.6 | 27, 29 | 80, 126 |
| 2,048 | 16, 18 | 7.3 | 30, 30 | 104, 87 |

So an owned exchange has 4,096 buckets at most, until each would have 2.6 million rows. That gives totals 8,192 on 220 workers. What it saves in serving and fetching was not measured.

## On one machine

Eight workers of 800 MB shared four cores of a busy machine, with links of 15 MB/s. They totalled 80 million rows of 8 million keys. Each figure is one run, with its answer checked.

| | First, s | Warm, s | Its CPU, s | Its requests |
|---|--:|--:|--:|--:|
| `-Ddaybreak.owners=false` | 30.7 | 25.1 | 31 | 388 |
| Owners | 29.5 | 21.9 | 30 | 616 |
| Owners, with one wiped at 60% | | 24.9 | 32 | 512 |

## On 220 machines

The pool is [the same as before](pool-of-220.md), on e3b1aead, with the two settings in turn. Each figure is one run with every answer checked. Equal settings differ by about 4 s in a night.

| | Owners | `-Ddaybreak.owners=false` |
|---|--:|--:|
| **Totals, s** | **40.0** | **53.9** |
| Its scan, and then its aggregate, s | 27.8, 8.8 | 22.0, 28.2 |
| A worker's CPU in it, s | 25.2 | 27.1 |
| A worker's disk, written and read, MB | 452, 37 | 583, 66 |
| The first and second night, s | 67.9, 52.8 | 63.1, 49.4 |
| The month's gather in the second night, s | 16.7 | 17.4 |
| A worker's CPU in the second night, s | 30.8 | 28.4 |
| Its requests, and MB from peers | 3,208; 694 | 2,699; 644 |

The switch also turns off the even splits and the fewer buckets, so the gain in totals is that of all three.

**We had expected the night to gain as much, and it gained nothing.** The slow store had been mended meanwhile, so the cores were full while the month was scanned.
The gather's wait for input fell from 1,566 to 557 task-seconds, but it mostly waits for its turn behind the week's jobs. A quarter of its bytes moved twice, probably where
hot buckets were cut or splits went to other workers. So a shared scan is now taken in only once the pool has an idle core for every second worker.

These changes came after that race, and it says nothing of them:

- That rule.
- Each worker had written half of its memory for blocks in one file, and the aggregate's last 4 s were nearly idle. Our guess is that its tasks waited for that write.
  Runs that owners have taken in now leave an eighth at a time.
- A piece of a hot bucket uses what its own worker has taken in.

## Not built

Joins and windows could have owners too, with no fold. But an intake holds only what fits in memory, which is little of a large job, and in a crowd it would lose as the night's did.

An intake leaves out runs that have a copy, as a task's first request does, and tasks fetch those after the barrier. So a stage that is being copied loses its head start.
In one run of ten workers with a restart and a pause, the aggregate fetched 238 MB itself, against none in a clean run. Copies are the likely cause.
