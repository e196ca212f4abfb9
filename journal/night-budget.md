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

The workers now count these bytes themselves (ad2356e), and `bench/compare` prints them. They confirm the
figure: 10.1 GB of 13.7 GB written. Narrowing was tried again with a crew of *f* times its job's part of
all remaining work, one night each at a load of 60 to 90:

| Jobs that are narrowed | GB | Makespan, s | Pool's CPU, s | Small jobs' p95, s |
|---|---|---|---|---|
| None | 10.3 | 9.2 | 129 | 1.2 |
| All but the short ones, *f* = 1 | 9.7 | 9.5 | 129 | 1.4 |
| All but the short ones, *f* = 0.5 | 8.6 | 9.6 | 127 | 1.6 |
| All, *f* = 0.7 | 5.5 | 10.9 | 148 | 2.3 |
| All, to one worker | 4.6 | 11.4 | 140 | 2.6 |

So placement alone can meet the target, at a fifth more makespan on one machine. A job on one worker
shares fewer scans, and leaves more slots idle. The makespan is the main number, so the target stays
missed, and [keeping shared scans in their lanes](parquet-scan.md#keeping-pieces-on-their-workers) adds
another 0.6 GB. A slow network could reverse both choices; neither was measured on one.

Encodings cannot close the gap. These are estimates, and none was built:

| Idea | Would save |
|---|---|
| Leave out the key's bits that its bucket implies | 6% of the runs; it needs a routing hash that can be inverted |
| Sort each block, and store the keys' differences | About as much again, for a sort of every row |
| A packing for each block, so that a hot key's sums widen only its own | 2% |
| Share identical sub-plans of concurrent jobs | Little: the large scans all have different filters |

## A second budget

The same method, on a faster processor, with two nights run one after the other. The profiles hold 144 of
the pool's 175 core-seconds before, and 120 of 139 after. "Before" is 69989e8. "After" is 199e2a7 with
38aded5, so it has all the changes of those hours, not only those that are named.

| Part | Before | After | What changed it |
|---|---|---|---|
| Compilation | 23.4 | 23.2 | |
| Garbage collection | 2.5 | 2.3 | |
| Shuffle: pack, store, unpack | 24.3 | 20.4 | [Fewer buckets, longer blocks](cache-misses.md#a-second-pass-for-small-gains) |
| Shuffle: sockets and messages | 12.2 | 9.1 | The same, and trained JVM caches |
| Hash tables, aggregates, joins | 20.7 | 18.8 | More of the hash in each slot |
| Moving columns | 12.0 | 11.8 | |
| Decompress and decode | 23.0 | 13.7 | A faster Snappy decoder, and [more shared pieces](parquet-scan.md#keeping-pieces-on-their-workers) |
| The store's client | 4.6 | 3.4 | More shared pieces |
| Filter and project | 4.0 | 3.4 | |
| Sort and windows | 6.1 | 5.2 | |
| Encode | 3.9 | 3.6 | |
| The rest | 6.8 | 5.2 | |

Those nights took 11.5 and 9.5 s. A second pair, with no profiler, took 11.6 and 10.2 s, and 175 and 152
core-seconds. The machine's other work moves every row together: a third night of the same "after" build
took 157, so the rows that fell by under a fifth show little.

We had named the shuffle's three checksums as a cost. Together they take under 1 s. Its copies cost what
they do because the first touch of a block misses every cache, and removing a copy would only move that miss.

## On eight machines

The night at scale 2.5 on eight two-core virtual machines, a warm worker of two slots on each, with inputs in local files
(db72c5e; `bench/drill`'s `warm`, three times after a first). CPU time was not divided by kind of thread, and leaves out the
tunnels that carried the traffic on the same cores.

| Makespan, s | Workers' CPU, s | Useful slot-s | Waiting | Idle | Between workers, GB | Disk writes, GB |
|---|---|---|---|---|---|---|
| 24.8 | 228 | 309 | 20 | 68 | 21.2 | 12.6 |
| 23.9 | 212 | 296 | 21 | 66 | 21.5 | 17.0 |
| 26.1 | 207 | 275 | 19 | 125 | 21.7 | 16.2 |

With the inputs in one MinIO server instead, earlier code read about 40 GB from it for each night, and took 43 to 86 s.

## What is left

No kernel stands out any more. The largest gap is the young JVM. A quarter of the night on two workers took
37.9 core-seconds the first time and 28.5 on the same workers afterwards. Compiler options did not close
that: earlier tier-3 compilation, fewer loop optimisations and shorter delays for cached profiles gained
nothing, and AVX2 in place of AVX-512 cost a tenth. A cache recorded on the night itself, which the product
must not ship, gave 31.9. That bounds what any training can do.
