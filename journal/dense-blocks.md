# Fewer bytes for each row that moves

## The problem

Between separate machines a byte costs about 10 ns of a core, in TLS, the link, copies and disks. A row of totals took 7.1 bytes, and so 70 ns to move,
against 30 to write and sum. On 220 workers a block has about 60 rows, and its header added another 0.6 bytes a row. So a change
pays if it saves a bit for less than 1.25 ns, though on one machine it can only lose. Workers on loopback therefore write blocks as before.

## The floor

A row of totals has a key of 42 bits and a charge of 13.3. A run of *n* rows in any order needs about log2 *n* − 1.44 bits a row less than that.

| Rows in a run | Floor, bytes a row | Before | Now | Share of the floor reached |
|---|--:|--:|--:|--:|
| 4 million, in 2,048 buckets | 4.34 | 7.09 | 4.87 | 89% |
| 1 million, in 16,384 buckets | 4.59 | 7.70 | 5.14 | 89% |

The index adds 16 bytes a block, which is 0.25 a row in the second case.

## What each part gains

Each row leaves out one part. Totals is one thread writing and reading made-up rows, in ns of CPU a row. The night is its month-long jobs at scale 0.5,
run in one process with no shared exchange and four times the usual buckets. Its bytes include the outputs. All outputs had the same bytes as before.
The machine was an Intel Sapphire Rapids under other load, on which the same loop took from 17 to 33 ns. **So compare times only within a column.**

| | Totals, blocks of 455: bytes | Write, read | Blocks of 63: bytes | Write, read | The night, MB |
|---|--:|--:|--:|--:|--:|
| Everything | 4.87 | 32.9, 7.4 | 5.14 | 35.6, 12.5 | 1,536 |
| With the bucket's bits | 6.24 | 35.4, 6.2 | 6.88 | 39.0, 11.3 | 1,727 |
| Not sorted | 5.67 | 24.7, 4.9 | 5.57 | 34.2, 10.5 | 1,661 |
| Not trimmed | | | | | 1,735 |
| Plain blocks | 7.09 | 20.6, 3.0 | 7.67 | 35.4, 6.8 | 2,206 |

The whole night's runs fell from 3,926 MB to 2,819, and its CPU rose from 72.5 s to 78.1, with both builds running at once. At 10 ns a byte that spends 5.6 s to save 11.6.
With 32 times the buckets, and so blocks of 50 to 130 rows, twelve of its jobs fell from 2,706 MB to 1,903. Neither was timed on separate machines by itself.

- **The bucket's bits** (`ReversibleHash`) are the best buy: 11 to 14 bits for about nothing, since the new hash is cheaper than the old.
  Tables lie by the old hash, and a shared exchange must serve jobs that write tables. So the choice is made for a whole job (`Routing`),
  and a job with a table output, a bucketed table or a shared exchange keeps its bits. So does a key of several columns, or of text. [Most jobs with tables](repeats-and-longer-blocks.md) were let in later.
- **Trimming** (`Trim`) keeps the bits that most rows need, and lists the others apart. One hot key's count and sum had widened every row of a partial aggregate:
  a key with a count, two sums and a date fell from 14.7 bytes to 8.5, with all parts together.
- **Sorting** a block by a few low bits lets its order hold them. It only about breaks even in CPU on that machine, at 7 to 10 ns for 6.4 bits.
  It is kept because links and disks also bound totals. Rows with text in the block are not sorted.
- **A short header** has varints, no padding and no empty fields.

Since a wider packing now costs no bytes, a dense writer repacks its waiting rows and seldom cuts its blocks short. Rising ids had left blocks of 53 rows, which now have 99.
The room for waiting rows grows by four, and only when the fullest buckets need it. With 16,384 buckets and 61 rows in each, that took writing from 26 ns to 19.5, in two sittings.

## What failed

| Try | Outcome |
|---|---|
| The usual 64-bit mixer in the reversible hash | 6.5 ns a row to hash and restore. Products of 32-bit halves, in loops short enough to be vectorised, took about half |
| A fixed price of 32 bits for a stray | A field of 33 bits then kept none, with every row a stray, and was not sorted |
| Taking every stage that is cut as `shared` for a shared exchange | A `WITH` that is used twice is cut so too, and its rows met the wrong buckets. Two tests caught it, and `Routing` now refuses two hashes in a job |
| Loading each cell's line before scattering to it | 23.7 ns to write without, 26.1 with |
| The same for text that waits in pages | Copying took 8.1% of two deep jobs without, 9.8% with |
| Fusing hashing, packing and scattering | Not built. Hashing and packing are vectorised passes of about 3 ns together. The scatter's cache misses are the cost, and fusing leaves them |
| A key beside its states | Not built. On 220 machines, looking up and adding were 6% of a worker's Java samples in totals, whose lanes fit the cache |

## Long strings

Deep spends 19% of its tasks' CPU on encoding symbols, 7% on decoding them, 12% on copying text into buckets and 10% on the files' zstd.

| Try | Outcome |
|---|---|
| Loading a batch's lines before following its lengths in a Parquet page, and checking its UTF-8 then | 5.1% of one deep job, and now 2.7%. Kept |
| Encoding four streams from registers, in place of eight from an array | A URL took 118 ns, and then 113. Dropped: a symbol's 4.7 ns are its two look-ups |
| Carrying codes through a stage | Not built. Each writer has its own symbols, and a reader's batch mixes many writers' blocks |
| One code for a column, from the scan on | Not built. It would save about half of the encoding, but ties break on the text, so it must keep the order, and UUIDs would take more than their 16 bytes |

So **strings are still encoded again at every move**, and deep's goal is not met by these changes.

## A first night's compiler

One worker ran the night at scale 0.25 twice, with all variants at once on four cores. These are its core-seconds, from one run each.

| Options | First night | Its optimising compiler | Second night |
|---|--:|--:|--:|
| As they are | 59.2 | 9.8 | 36.2 |
| Loops are replaced on the stack 40 times later | 58.9 | 9.5 | 36.8 |
| That, with less unrolling and fewer passes | 56.9 | 8.1 | 37.3 |
| The later replacement, without the cache's profiles | 60.0 | 7.1 | 37.5 |

None was kept. Two thirds of that compiler's time goes to the engine's loops, and none has over 3% of it.

The cache was trained on loopback, and so had never seen text compressed or a dense block. Training now sets `daybreak.distantPeers`, and has a job on long strings. That was not timed.
A JVM drops the cache with only a line in its log if the jars' times have changed, as after `cp -r`, or if it starts with a flight recording.
