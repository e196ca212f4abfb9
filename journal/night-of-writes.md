# The night of writes

The aim was four times Spark with Comet and Iceberg, with three losses. [The benchmarks](../docs/benchmarks.md#the-night-of-writes) have the runs.

## Comet's settings

At first Comet wrote no file itself. Its report of writes (`spark.comet.testing.icebergWriteReport.dir`) said why: Comet 1.2.0 calls a method that Iceberg 1.12 no longer has.
With Iceberg 1.11 and `S3FileIO`, all 204 appends and overwrites of a small night were native. The 96 changes of rows stay with Spark, since Comet has no writer for merge-on-read.

The first timing, of `bd5d3ca4` at scale 0.5 on a quiet machine, was 14.2 s against 61.8 s, with 210 and 614 core-seconds on the workers. That ratio of 4.4 flattered Daybreak:
one job parsed its feed for 60 s on Comet, and the next longest took 42 s. Spark's tables now get row groups and splits of 16 MB.

At `6b8ae1fb`, with scale 0.3 and seed 52813, it was 4.6 times as fast with losses, and 3.5 times clean.

| Engine | Clean, s | CPU, s | With three losses, s | CPU, s |
|---|---|---|---|---|
| Daybreak | 10.2, 9.0 | 130, 120 | 8.8, 9.4 | 116, 120 |
| Spark with Comet and Iceberg 1.11 | 35.6, 31.1 | 437, 392 | 39.5, 43.6 | 441, 420 |

In those runs, Daybreak's night with losses was no slower than its clean one, since it ran second and its surviving workers had compiled more. Comet's ran second too, but its last job was a long load.
There were two rounds and not three. The night takes 9 s, of which the submissions take 4, and Daybreak's slots are idle for a third of it. Separate machines are untried.
The ratio of the workers' CPU, 3.3 to 3.8, is the safer guide to those.

At `f3e4be71` and scale 0.5 it is 3.9 times as fast with losses (3.9 and 4.0 in the two rounds), so **the aim is just missed.** A third round did not fit the time. The workers' CPU is 3.4 to 3.8 times less than Comet's, and they are now busy for nearly all of the night.
Its longest job joins a month of scans to two tables. On a loaded machine, sorting and writing that job's rows took a sixth of all tasks' CPU, much of it in cache misses as text is gathered. That was left as it is.

## Where the time goes

These are the workers' core-seconds at scale 0.3, on three workers of a machine with a load of 100. Its figures run high, most of all where caches miss.

| Of 111 | |
|---|---|
| Compiling | 13 |
| zstd, for files and for runs | 11 |
| JSON, patterns and dates | 11 |
| Sending files: MD5 2.2, SHA-256 1.2, the look before each 1.8, and the SDK | 9 |
| Sorting rows for their files, and gathering them | 8 |
| Encoding, but for zstd | 8 |
| Decoding | 7 |
| Writing blocks | 6 |
| Reading the store | 6 |

The profile is flat. Most of it is work that a native writer does too, at about the same speed, so this night cannot have the ratio of the queries.

## What was tried

One run each, on that machine, for all jobs of a kind. Bytes are exact, and CPU is only a hint.

| Change | Before | After | Verdict |
|---|---|---|---|
| Sort a bucket by its keys first | The joined tables had 533 MB, and their writers took 15.8 core-seconds | 241 MB, and 27.7 | The bytes were kept, and the CPU mended by the next row |
| State only the keys in that sort, and let text have up to 32,768 entries in a dictionary | 27.7 | 15.8, and 246 MB | Kept. The two were not timed apart, but the sort had taken 13 of the 27.7 |
| [Move a mixed load once](table-layout.md#mixed-partitions) | Loads took 15.6 | 13.3 | Kept |
| Give up a dictionary of numbers if its first 2,048 entries hardly repeat | | Not timed apart | Kept. Values that come round in a long cycle lose their dictionary |

The guess had been that keys first would save CPU too. But the sorter packs every stated key into its words, so it read the text of each key's few rows at random. Columns that only break ties are read when needed.

Dictionaries for numbers, and zstd frames of ids and times that are written without a search (`CloseLongs`), came before these. Their timings were not kept.
They can cost bytes: the saved sample of 2,500 very regular rows grew from 14 to 20 kB.

| Not built | Why |
|---|---|
| Writing a join's rows in the order of its larger input | Whether a side is copied depends on the pool, and files may not |
| Sorting each bucket in lanes that fit a cache | It might save 6 of the 111, but a file would no longer be in the order of its keys |
| CRC32C in place of MD5 | 2 of the 111, and not every store takes it |

At `b0dd2ee5` and scale 0.2, on a loaded machine, writing files took 38% of the workers' samples with the parsing and sorting that feed it, sending them 9%, reading the store 5% and compiling 7%.

## A load beside other jobs

The stages of a night showed that two loads had no scan. They had joined a shared exchange, and so were hashed: the same rows, but other files than `reference` writes. A load now asks for no exchange. No release had this.

## A hundred small statements

The aim was 10 s and 20 requests each, in a bucket with three coordinators. It had been 28 s and 65. A proxy counted these for each statement, in a run of 43 s on a loaded machine.

| Requests, of 37 | For |
|---|---|
| 10.9 | 3.7 testimonies, each a content, a claim and a mark |
| 5.1 | The coordinators' looks at the witness, which go by the clock |
| 4.5 | Listings of `metadata`: to bind, before the commit, after it, and to tidy |
| 4.5 | Manifests, the version, reading that back, and the hint twice |
| 4.3 | Data files: looks, writes and reads |
| 2.7 | The list of the job's files, whose absence stops a late leader |
| 5 | Results, schemas, creations and drops |

A job asked for a testimony after each of its steps, though only its upload's id and its decision need one. It now asks for those alone. aa700380 also stored a commit's manifests side by side. It was undone, since seeds of the simulator, whose store has one thread, then hung or failed. The figures here were taken with it.
A run of 59 s then still had 3.2 testimonies and 38 requests a statement, since the witness also catches up every 200 ms. Nearly all that is left guards against a race or a lost reply, so 20 is out of reach without dropping one.
Writing a small result without counting it first would save one of some thirty steps in turn, and was not built.

### Fewer requests

That verdict was too quick: a third of the requests guarded nothing. A trace of the 100 statements on a loaded machine had 3,353, and 2,720 after these changes. Each row is the change in its own kind of request.

| Change | Requests saved |
|---|--:|
| A result's upload is opened and completed without waiting for the witness, and the witness catches up after 1 s and not 0.2 s. A table's upload asks for it at once | 242 |
| A commit that met no rival is not swept, and its list of files is deleted by name | 110 |
| A drop spares nothing in vain. A discarded query's plan had stayed among those "being made", since its job kept a copy. Its table's files were noted, and swept later | About 130 |
| A file of up to 64 KiB is written on condition, with no look first. A frozen sender can lock its key in MinIO for 30 s, but only within one write to a socket | 67 |
| A version that the listing shows with the ETag and size of our own write is not read back, unless the table is new | 66 |
| The hint is not written as a trial if this process wrote it within the last minute | 55 |

Later, a worker came to remember a footer by its file's version alone, and not with the table's deletes and row numbers, so small files are read less often. Dead files are deleted 100 to a request.

On eight cores of a quiet machine, `bench/shapes/small_statements.py` then took 24.7, 18.9 and 18.6 s at `0054bc5f`, with 25.3, 24.6 and 24.7 requests a statement. **Both aims are missed.** The earlier code was not timed there.
A statement is a chain of some 17 requests and 7 entries of the log, each after the last, and the coordinators' profile is flat. [Later runs](small-waits.md) have 26 requests, since [a result waits for the witness again](eased-guards.md).

| Not done | It would save | Why not |
|---|--:|---|
| Keep a small list of files in the log | 200 | Its absence is what stops a leader that wakes late. Asking the witness instead costs as much |
| Let workers write before their turn is witnessed | 200 | A forgotten turn is bound again under the same id, and a stale worker could overwrite its files |
| Put a small testimony in its claim | 190 | MinIO would lock the number if the leader fell silent within the body, and stall the failover |
| Follow the witness every 5 s, and not every second | 70 | A coordinator's note of it is what finds a state that was put back with its mark |

Through PySpark, `tableExists` and each append by `saveAsTable` opened every table of the schema twice, with four requests for each. `SHOW TABLES LIKE` now opens only those that match.
