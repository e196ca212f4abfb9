# Delete files

A `MERGE` of a scattered 1% of 16 million rows wrote the whole table again: 417 MB and 19 core-seconds, of which finding the rows took 1.2. Spark with deletion vectors wrote 5 MB. A table's `write.*.mode` was accepted and ignored.

## What is written

A statement already gives the numbers of the rows that leave, in a bucket for each file, with exact counts. So marking is one more fate of a file in `Removals`, and needs no new stage, message or log record.

| Choice | Why |
|---|---|
| One delete file for each data file, with the earlier positions too | Version 3 demands it of vectors. In version 2 it keeps a scan at one more file however many nights have passed, and lets a commit drop the old one |
| One vector in each Puffin file | Several would save requests, but a file of positions must be of one data file to be dropped with it, and one kind of split serves both |
| The library's bitmap and Puffin writer, but not its `DVFileWriter` | That one puts the library's version in the file, and orders vectors by a hash map. Bytes must be fixed for promise 1 |
| The table's own spelling of the data file's path | Readers compare it as text, and `s3a://` or `file:/` differ from the pinned URL. Plans carry it only where it differs and the table asks for delete files. The commit checks it again |

## When a file is rewritten after all

Spark marks for ever, and leaves the rest to compaction. A night has no operator, so the statement that would take a file past its limit of deleted rows rewrites it. That was an eighth for all, and one night then rewrote nearly the whole table. It now lies between a twelfth and a sixth, by the file's size. The choice depends only on counts, from the manifests and the stage.
Those of earlier deletes can be too high, where Spark has left several files that overlap. So they choose between marking and rewriting, and never show that a file is empty.

Each night's few new rows would stay in a file of their own, with a delete file beside it. At first a delete file counted as 2,048 deleted rows, which left 132 files after thirty nights. Now a small file gets no second one if the table has a file of four times its rows, which leaves 80. Merging it at its first loss would leave 48, and write those rows twice as often. A tiny file still gets its first one, so that the mode can be seen to be obeyed.

## Conflicts

The check of a statement's condition already covered delete files, by their partitions. Two more are direct, since a wrong answer here would bring rows back: each marked file must still be live, and no delete file that the commit drops for it may be newer than the statement's base.
The library's own validation starts at the current snapshot, and so checks nothing: it would refuse after any expiry.

A commit may now have no data file. So the search for a job's files in a table, by which a doubted commit is recognised and a sweep is stopped, reads delete manifests too.

## The default

A new table gets the hidden property `daybreak.merge-on-read`, and not the three modes. Those would make Spark write delete files too, which it never folds in. Under the default, a table of tiny files is still rewritten.

On a real pool and a table of 4 million rows, a `MERGE` of a scattered 1% then wrote 1.2 MB, and one of the newest 1% wrote 3.5 MB. Both left DuckDB's answers.

## Thirty nights

### At first

`bench/merge_nights.py --rows 8000000`: 174 MB in 16 partitions, eight cores of a quiet machine, three runs of each version. One run of each was cut off before night 30. Cells are the range of a scan's time over that of a fresh copy, each a median of nine.

| | Night 10 | Night 20 | Night 30 |
|---|---|---|---|
| Data files + delete files; the fresh copy has 16 | 55 + 39 | 74 + 58 | 74 + 58 |
| Version 2, six columns (0.3 s) | 1.27 to 1.40 | 1.20 to 1.37 | 1.20 to 1.29 |
| Version 3, six columns | 1.30 to 1.37 | 1.31 to 1.32 | 1.28 to 1.35 |
| Version 2, one column (0.12 s) | 1.45 to 1.49 | 1.56 to 1.67 | 1.61 to 1.62 |
| Version 3, one column | 1.55 to 1.68 | 1.58 to 1.61 | 1.60 to 1.71 |

A merge took 0.9 s and wrote 11 to 16 MB on average. The worst night rewrote nearly the whole table, 167 MB in 1.5 s, since scattered changes bring all files to their limit together.

**The aim of 1.3 is missed for narrow scans, and only just met for wide ones.** The table does not decay, but its scans pay 60 to 100 ms whatever their width. The guess is that this is the cost of eight times the files, and not of the deleted rows. It has not been profiled.

### The cost is in the files

A profile in a bucket bore the guess out. Reading the deleted positions took 25 ms of a query's 820 ms of CPU, and the leader's HEAD for each file took 80, before any task could start.
The table's `data` folder had too many dead files to be listed. But live files lie in few jobs' folders, so those are now listed side by side, and the whole folder only if that is cheaper (`FilePins`). Remembering ETags would need no request, but a file that was restored would then fail its readers.

On a loaded machine, thirty scans of one column took 11.9 core-seconds on the leader and 12.6 on the workers. With the listings and the 80 files they took 5.9 and 8.7, and those of a fresh table 5.0 and 6.8.

Since loads keep their order, a plain copy of the table has all its 74 files, and is no fresh table. The script now sorts its copy.

One run of version 2 with all that, on a loaded machine, had 48 data files and 30 delete files after night 30. Six columns took 1.24 times as long as in the fresh table, and one column 1.26.
A merge wrote 23 MB on average, up from 11 to 16, and the worst wrote 55, down from 167.

A run of `0054bc5f` on eight cores of a quiet machine was stopped by its time limit before night 30. After night 15 the table had those same 48 and 30 files. Six columns took 0.330 s against 0.269, or 1.23 times, and one column 0.140 s against 0.093, or 1.49 times.
**So narrow scans still miss the aim.** Both pay about 50 ms, and the load had hidden that. It did so again at `f3e4be71`, which gave 1.12 and 1.22 after night 30 on a loaded machine.

[Nine later runs](small-waits.md#every-run) reached night 30, on eight cores of their own. At `76ee83f8`, six columns take 1.2 times as long as in a fresh table, and one column 1.4.

## Beside Spark

One pool of each engine on eight cores of a loaded machine, with 11.2 million rows and a fresh seed. Spark 4.1 wrote deletion vectors. The runs are in order, and the answers were equal.

| Statement | Daybreak, s | Core-seconds | MB | Spark, s | Core-seconds | MB |
|---|---|---|---|---|---|---|
| `MERGE` of a scattered 1% | 1.57, 0.97, 0.92 | 9.6, 4.9, 3.7 | 3.3 | 9.35, 4.16 | 26.6, 14.6 | 3.6 |
| `DELETE` of 200 customers | 0.40, 0.44, 0.37 | 1.2, 1.3, 1.0 | 0.05 | 1.26, 0.76 | 4.9, 1.3 | 0.03 |

The aim was three times. The `MERGE` seems to meet it and the `DELETE` misses it, but the load was higher during Spark's runs, so these are only hints.

They flattered Daybreak. These are of `0054bc5f`, on eight cores of a quiet machine, with 9.6 million rows and seed 68411. Each engine ran three rounds in one process, of which the first warms it. The answers were equal.

| Statement | Daybreak, s | Core-seconds | MB | Spark, s | Core-seconds | MB |
|---|---|---|---|---|---|---|
| `MERGE` of a scattered 1% | 1.49, 0.88, 0.80 | 7.1, 3.5, 2.9 | 2.8 | 4.06, 2.26, 2.09 | 23.8, 12.2, 10.8 | 3.2 |
| `MERGE` of the newest 1% | 0.55, 0.52, 0.62 | 1.1, 0.9, 1.3 | 5.6 | Not run | | |
| `DELETE` of 200 customers | 0.49, 0.40, 0.31 | 1.9, 1.5, 0.9 | 0.04 | 0.81, 0.38, 0.39 | 3.2, 1.0, 1.0 | 0.03 |

**Both miss three times:** the `MERGE` is 2.6 times as fast, and the `DELETE` 1.2 times. A third of Spark's time is 0.13 s, and a statement that reads nothing takes Daybreak about 0.2 s on a loaded machine.

## Further shapes

31 shapes ran on 8 million rows, on eight cores of a loaded machine, beside Spark with deletion vectors. All left equal tables. `bench/shapes/changes.sql` keeps 24 of them. These are core-seconds of one warm run, Daybreak's of its workers, so a change under a third means little.

| Shape | Before | After | Spark | What changed |
|---|--:|--:|--:|---|
| `MERGE` of a scattered 1% | 1.1 | 0.8 | 14.3 | A key filter. The target's 40 MB of keys had moved, and now 0.8 MB do |
| That, with deletes and updates of two columns | 3.8 | 2.2 | 18.2 | The same. 486 MB had moved |
| A slowly changing dimension, whose source joins the target | 3.7 | 2.5 | 26.5 | The estimate of that join. 512 MB had moved, and now 6 do. These two figures are of its tasks alone |
| `UPDATE` of every row | 11.2 | 4.2 | 40.8 | It is a load. Its rows had been stored three times, and sorted |
| `DELETE` of 1% in 1,500 partitions | 10.9 | 6.2 | 8.9 | A task marks up to 64 files. The rest is mostly `fsync` |
| `DELETE` of a third | 5.6 | | 3.0 | Nothing. Daybreak rewrites 142 MB, and Spark leaves the rows to a compaction |
| `MERGE` of half | 13.6 | | 57.2 | Nothing |

Estimates took the smaller table of a join to hold every key of the larger, as a dimension does. A night's changes are the opposite, so no filter seemed to pay. A cheap one is now tried wherever the small side cannot be copied, or the scan is a statement's target.

The first rule for that estimate asked for the range of the smaller side, which a stored stage forgets. Its test passed all the same, and only a run on a pool showed it.

A task for each delete file had asked every holder of the result for a few rows, which is files times workers. A task now takes neighbouring files, by the counts alone, so names and bytes still follow from the input.

Daybreak's own row groups have about 1 MB, and each was a request. Neighbours are now fetched together, up to 8 MB.

| Not built | Why |
|---|---|
| Writing few new rows straight from the result, with no stage between | It saves about 25 ms, and needs a special case for many partitions |
| Counting the new rows of a large `MERGE` without storing them again | About a tenth of its CPU |
