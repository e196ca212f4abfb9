# Tables of many small files

Both were timed on four cores that held MinIO and the whole pool, on a machine that other work was loading. So only the large differences mean anything.
A slow store is one whose replies take 50 to 100 ms.

## Writing

A task sent its files one at a time, each with a look and a write. `FileUploads` now has up to 32 files or 8 MiB under way.
With the slow store, 365 partitions of 500,000 rows in all took 66.7 s before and 5.2 s after, against about 3 s for one partition. Each was run once.

## Reading

The table had 100,000 files in 1,000 manifests, and the query kept none of them. The leader listed all the files for their ETags, and logged them all.
Now a table of over 1,000 files gets ETags after planning, and is cut down to the files that some scan reads. A job that reads half or more keeps all, so that it can share an exchange with others.

| Three runs each, the first on a cold leader | Near store | Slow store |
|---|---|---|
| Before | 17.1, 12.9, 15.8 s | 34.5, 33.9, 32.8 s |
| Only the kept files are pinned | 8.7, 4.4, 4.5 s | 19.3, 19.3, 19.4 s |
| Small manifests are also fetched ahead, under a much higher load | 10.3, 6.1, 5.8 s | 8.0, 7.7, 7.2 s |

The first try at fetching ahead kept a window of 64 manifests in the list's order. It is in the second row, and gained nothing, most likely because the library opens them in another order.
More parsing threads would have multiplied the memory that is set aside for large manifests.

A profile of the leader was flat: calls to the store 25%, parsing manifests 18%, the check of each URL 10%, and building entries and bounds most of the rest.
So a large table's pinned form is now kept, under a digest of its URL and all its metadata. It has no ETags, and every pin repeats each check of a URL.
A small manifest also takes one call in place of two, and the checks use their patterns only on odd paths.

| | A cold leader | The same version again | Again, with the slow store |
|---|--:|--:|--:|
| Before, s | 9.3 | 5.1, 4.6 | 7.4 |
| After, s | 8.6 | 1.1, 1.1 | 2.3 |

What was left of a warm leader's time was mostly one thread's cache misses, in three maps by URL and a sort. Large tables now skip those maps, and build and sort their entries on eight threads.
That gained little. These are two runs of each build with the near store, at a load of about 50 on 32 cores.

| | The leader's first large table | A new version of it | The same version again |
|---|--:|--:|--:|
| Before, s (the first run under a profiler) | 6.1, 5.4 | 2.5, 2.4, 1.8, 2.2 | 1.1, 0.8 |
| After, s | 5.1, 5.1 | 1.9, 1.7, 1.7, 1.4 | 0.8, 0.9 |

The aim of 2 s is still missed by a fresh leader. It uses 14 s of CPU where a later version takes 3 to 4: the code is not compiled yet, and it reads 1,000 manifests, which the first append merges.
Skipping manifests by their partitions' ranges would help partitioned tables, but this one has none.

Further tries on a fresh leader, at a load of about 80 on 32 cores, gained too little to keep. Each figure is one run.

| | s | The leader's CPU, s |
|---|--:|--:|
| As it is | 5.3, 4.7, 4.1 | 14.9, 12.2, 10.5 |
| No streams in the work for each file | 4.2, 4.0 | 11.0, 9.7 |
| That, and a cache of classes and profiles recorded on this very query | 4.9 | 10.5 |
| A heap that starts at 1.5 GB | 4.3 | 11.0 |
| Only the quick compiler, which would slow all else | 3.3 | 6.5 |

Compiling takes about 2.3 s of that CPU, and the 1,000 requests 1.2 s. The same query again takes 0.6 to 1.0 s. What is left to try is a decoder of manifests in place of the library's, which would hold Iceberg's rules twice.
