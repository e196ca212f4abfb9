# Shuffling and grouping are bound by cache misses

## How we knew

The first operators met their goal of 10 to 15 ns a row when timed alone (`OperatorTimings`, in the
engine's test sources): 9 ns to write a row of three numbers to an exchange, 9 to 17 ns to combine it.
In the first profile of the whole night, run in one process on 8 threads, they took 78 of 155 CPU
seconds. The largest item was a loop of two loads and no branch, at 18 s.

All figures here are from a shared 32-core machine with one 32 MB L3, at a load of 30 to 70. That
overstates misses, but the night fills 16 cores by itself. Independent random loads cost there:

| Array | 1 MB | 8 MB | 16 MB | 256 MB |
|---|--:|--:|--:|--:|
| ns a load | 1.3 | 1.9 | 12 | 21 |

We had assumed that batched probing would hide misses. It overlaps their latency, but with every core
missing, the memory's throughput is the limit. A group in a large table costs two lines for its key and
one or two for each aggregate.

## Partial aggregation

Four policies ran at the same time, so that they met the same noise, on the night's totals, revenue,
gap and reach jobs. Four identical runs made this way differed by under 2%.

| Policy | CPU s | Of which combining | Writing the exchange |
|---|--:|--:|--:|
| A table of up to 1M groups, kept if 25% of rows hit at 64K (in a05aa25's parent) | 40.4 | 12.2 | 4.6 |
| Up to 128K groups, kept if 50% hit | 35.7 | 3.4 | 6.1 |
| 16K groups, then only hot keys are combined | 35.4 | 1.8 | 6.8 |
| 16K groups, then rows wait in 64 partitions and are combined one at a time | 38.6 | 11.4 | 3.6 |

So a table that shrinks the rows fourfold lost to not combining at all. Deferring cost nearly as much,
because it wrote rows through the same slow scatter. That pointed at the scatter.

## Pack, then scatter

The first block writer scattered each column as longs into per-bucket stretches, and bit-packed a
stretch when it was full. With 1,024 buckets and four columns that is 17 MB of stretches. The second packs a
whole batch into one or two words a row, by the ranges seen so far, in loops that vectorise. It scatters
only those words, in whole bytes, and the stretch is already the block.

| On 14 of the night's kinds of job, side by side | CPU s | Writing | Combining | Written, MB |
|---|--:|--:|--:|--:|
| Column by column, large tables (a533eb5) | 51.4 | 6.6 | 13.3 | 4,299 |
| Packed rows, deferring (kept, a05aa25) | 41.0 | 3.8 | 6.5 | 4,557 |
| Packed rows, never deferring | 38.9 | 4.5 | 2.9 | 5,307 |

The second and third rows also reuse a task's group table from bucket to bucket. The bytes include
the outputs.

Deferring is kept though it lost here by 2.1 s. This run has no network, and the 750 MB that it saves
would cost about 1 s of CPU over loopback, and more time than that on a real network. It is chosen only
where the keys seen twice, against those seen once, predict two repeats in a million rows. Hot keys are
in neither count, so they cannot flatter the rest, as they do a hit rate.

The price of packed rows is one packing for all buckets: an outlier widens every row until the next
narrowing, where it used to widen one block.

## Keys

The same packing makes a key of several columns one word, and a key of few bits an array index.

Strings first went in a table of hash tags and ids over a heap of bytes, compared in a loop. Holding
strings of up to 23 bytes as three words in the entry, and using a lone string's id as the group's, gave
these ns a row for 18-byte keys:

| | Tags and a heap (09e98bb) | Three words (35a9c04) |
|---|--:|--:|
| Grouping, 8,000 keys | 24.5 | 11.5 |
| Grouping, 1.2M keys | 102 | 61 |
| Join, 8,000 keys | 18.9 | 11.8 |
| Join, 1.2M keys | 75 | 47 |

Not built: a group's key and all its states in one cache line. It would make a large table cost one
miss, but accumulators could no longer be plain arrays that windows share.

## A second pass, for small gains

Whole jobs ran through `reference` at scale 1.25, cut for 8 workers of 2 slots, with their runs in memory,
the workers' compiler options and a warm JVM. Variants ran side by side, one run each, at a load of 20 to
50. Identical runs differed by about 2% in total, and by 10% in one operator.

The profile was flat: but for Snappy, no method had 3% of it. Loops that take 0.3 to 1 ns a row alone took
two to four times as long in a job. We suspected that the host kept loads from passing stores, and a
microbenchmark showed that it does not. Shared cores and the shared L3 remain as the likely causes.

| Change | CPU s, before and after | Outcome |
|---|---|---|
| Spare bits of a slot hold more of the hash | Aggregates 7.1, 6.5 | Kept (3f414f6) |
| Half the buckets where there are many, and blocks of 1,024 rows | All 62.8, 61.3; reading blocks 4.4, 3.4 | Kept (5a427a5, e901569) |
| A wider packing ends blocks, unless they are very short | Packing again 0.71, 0.27 | Kept (e901569) |
| Deferred rows keep their hot keys | Bypass 1.47, 1.02; combining 1.89, 2.17 | Kept (5a427a5), though near the noise |
| A quarter of the buckets | All 34.0, 33.9 | The writer gains what the aggregates lose |
| Blocks of 200 rows, to keep the scatter in L2 | All 34.0, 35.9 | The reader pays more than the writer saves |
| Batches of 1,024 rows | All 33.6, 33.3 | No difference |
| Never deferring | All 34.0, 33.0, for 24% more bytes | Not worth the bytes |
| Partial tables of up to 512K groups | `lane_load_month` 6.1, 6.2 | The hit rate decides before the size does |
| Sums that test for overflow once a batch | No difference, though 0.9 ns alone against 0.3 with no test | Dropped |
| Listing only the hot rows in the bypass | Bypass 1.10, 1.13 | Dropped |
| Inserting with no branch but for collisions; emptier tables | All 16.0, 16.1; 16.0 | Dropped |
| No first probe after a batch of mostly new keys (in 3f414f6) | All 15.7 with it, 15.8 without | Removed in e901569 |

Rows without a commit were throw-away edits of a few lines.

The hash bits matter more for tables that the night does not have. In ns a row, for one thread:

| Keys | Insert, before and after | Find | Miss |
|---|---|---|---|
| 4,800 | 2.8, 2.8 | 2.5, 2.5 | 2.7, 2.7 |
| 85,000 of two words | 16.5, 11.3 | 9.4, 6.2 | 13.5, 8.6 |
| 2 million | 43, 30 | 26, 11 | 41, 16 |

Fusing the probe's passes into one loop was slower on every one-word table, and so was looking at two
slots at once on small ones. A first version was as fast alone and slower in whole jobs: its search was a method
too long for the workers' inlining limits, and so a call for each row.

Not built, with what the profile says each could save of the night's CPU:

- One operator for both levels of a DISTINCT, with a bitmap for values of a small range: 2 s. It needs its
  own way to spill.
- Operators that a task reuses from lane to lane: 1 s.
- Fewer samples of an output's order: 0.6 s, at the risk of coarse ranges when one task has most rows.
