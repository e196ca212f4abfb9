# Where the night's core-seconds go

## Method

async-profiler sampled all threads of the eight workers during the timed night of `bench/compare` (scale
1.25, MinIO), and each sample went to the innermost Daybreak package on its stack. One run each, on a
machine that other work kept at a load of 45 to 85, so CPU time is meaningful and wall time is not. The
profiles miss the night's first and last second: they hold 277 of the pool's 329 core-seconds before,
and 165 of 209 after. "Before" is a7c52ed, a few commits after the baseline; "after" is 34fd625.

The floors are arithmetic, not measurements: 1.35 G rows read, about 14 GB of runs, 28 M rows written, at
the rates that single kernels reach with their data in cache.

| Part | Before | After | Floor | What changed it |
|---|---|---|---|---|
| Compilation | 85 | 24 | 10 | [Less inlining, later optimisation](worker-jvm.md) |
| Garbage collection | 25 | 2 | 1 | [Touching the heap at start](worker-jvm.md) |
| Shuffle: pack, store, send, unpack | 49 | 41 | 20 | [Packing before scattering](cache-misses.md); [young runs in memory](shuffle-path.md) |
| Hash tables, aggregates, joins | 48 | 27 | 15 | [Partial tables that fit the cache](cache-misses.md); [spreading large joins](moving-rows-for-joins.md) |
| Moving columns: gathers, buffers, strings | 24 | 21 | 8 | Reused buffers. It also holds the word loads that other parts call |
| Decompress and decode | 20 | 15 | 10 | [Our own Snappy decoder, and shared scans](parquet-scan.md) |
| Fetch, upload and the scans' buffers | 5 | 11 | 5 | Probably attribution: byte loads of the Snappy decoder are in this package |
| Filter and project | 5 | 5 | 3 | |
| Sort and windows | 7 | 7 | 5 | |
| Encode | 4 | 4 | 3 | |
| The rest | 5 | 8 | 2 | |

Idle slots were 10% of the first quiet nights, and slots that waited for input 7% to 19%
([baseline](baseline.md)). At 34fd625, on the busy machine, they were 12% and 5%.

## Wrong guesses

- We planned for scans to be 40% of the night. They are about 15%: Snappy pages of hashed numbers are
  mostly literals, and the columns are narrow.
- We did not budget for the JVM at all. Compilation and page faults were 40% of the first profile, and
  both went with flags alone.
- Work that need not be done mattered less than hoped. Key filters switch themselves off on this night,
  since its scans and shipments cover the same days. Combining before a shuffle removes about a tenth of
  the rows, the hot key's, because a task sees each other key about once. Sharing scans saved 40% of the
  decompressed bytes and a quarter of the store's CPU, yet no makespan that we could see.

## Bytes between workers

The target was a third of Comet's 16 GB. The bytes that workers' sockets sent to each other during one
night (`ss -ti`, 8 workers of 2 slots, local files, one run each unless two are given):

| A crew's width, as a multiple of the job's part of the pool | GB |
|---|---|
| 2 (kept) | 9.9, 9.9 |
| 1 | 9.7 |
| 0.5 | 7.3 |

So it is missed, by 1.9 times. Runs are already packed to the bit: a shipment id and a charge take 7 bytes.
The night writes about 14 GB of them, most in the six month-long and eighteen week-long jobs, which run
on several workers each. Narrower crews help less than their width suggests, probably because idle slots
are lent across crews. The machine was too noisy to tell what narrow crews do to the makespan, so the
scheduler's own choice stands. Copying large join sides would cut bytes too, and costs a quarter more CPU
on those jobs.

## What is left

The shuffle is the largest gap. Its bytes are copied into a run's pages, out of them to a socket, into the
reader's pages and out again, and checksummed three times. Next is compilation, which an ahead-of-time
compiler would remove; the JDK's cache holds classes and profiles, not code.
