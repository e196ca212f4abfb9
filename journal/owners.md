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
