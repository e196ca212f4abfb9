# Cheaper strings, scans and scatters

## The problem

Every workload needed a quarter to a third less CPU, and [the profile is flat](roofline.md). **Deep fell by 14%, and the night by a few percent.**
Strings are still encoded again at every move.

## Method

Rival builds ran at the same moment on four cores of an Intel Emerald Rapids, at a load of 20 to 65, with blocks written as for other machines.
Two copies of one build differed by 1 to 3% in all, and by a tenth in one class. Samples are of 4 ms, from a second run in one process.
All outputs had the same bytes as before. Nothing here was timed by itself on separate machines.

## What each change gains

Deep is three of its jobs at scale 0.3, with 8,600 samples before.

| Change | Before | After |
|---|---|---|
| Symbols are found in one flat loop over all streams, with no test for escapes in it | A URL took 198 ns to write | 172 |
| They are decoded in a counted loop from one escape to the next | 47 ns | 32 |
| A sample of up to 32 KB and twelve rounds, in which short symbols count for more | Of 80 bytes, a URL kept 26.2, an address 32.2, a file's path 38.4 and prose 48.1 | 24.8, 28.8, 35.2, 46.8 |
| Those three, and shorter headers, on deep | 1,988 samples to encode and 666 to decode; 1,658 MB | 1,494 and 404; 1,556 MB |
| Sixteen streams for eight | The loop had 19.5% of a benchmark | 17.6%, for 0.1 bytes a row |
| A task starts from the symbols of its stage's last one | Learning from the larger sample took 250 samples, and from the small one 125 | 174 |
| A slot of a table of strings holds the top of the hash, so a collision loads no entry | 841 and 886 samples | 576 and 665 |
| Text is copied into buckets by a loop that adds no page | 580 samples of one job | 515 |
| A copied table's text, and an aggregate's keys, stay a dictionary up to 16,384 strings | Five jobs with 4,800 hubs took 7.4 s of two real workers' slots | 6.3 |
| A hot bucket has trims of its own, so its key takes no bits | Ten of the night's jobs wrote 947 MB | 934, with the better symbols |
| A writer takes over the arrays of its stage's last one | A row of totals, in tasks of 1.2 million rows and 8,192 buckets: 26.6 and 23.9 ns | 19.3 and 19.6. Tasks of 4 million gain nothing |
| A scan does so for its pages | 106 samples of TPC-H's 3,805 | 15 |
| Snappy's loop is chosen by a sample, with a third for text, and a repeated word is written at once | A comment took 57 ns, a sorted key 9.5, a price 8.4, and a random key 11.2 | 36, 6.0, 7.1 and 10.8 |
| A bitmap of keys is tested in two passes | 156 samples of TPC-H | 99 |
| An output's bounds compare first words, and its short strings are copied as words | 363 samples of a night's 13,100 | 286 |

These are core-seconds of two real workers, beside f699e90d. The newer builds also had other changes of the same hours.

| | First run, before | After | Warm, before | After |
|---|---|---|---|---|
| Deep, twice | 100.7, 73.3 | 93.4, 67.2 | 76.5, 57.6 | 65.6, 49.2 |
| The night at scale 0.5, in 700 MB a worker | 106.0 | 106.2 | 81.9 | 79.3 |
| TPC-H at scale 2, twice | 29.7, 30.9 | 31.3, 33.1 | 11.2, 11.5 | 11.9, 11.3 |

TPC-H's first run took 6% more both times, for no known reason. Its collector takes about 0.2 s more, perhaps for the arrays that are kept.

On 220 machines the shared scans moved 15.9 bytes a row with hot trims and without. The likely cause is a rising id that shares the key's word: it leaves
a trim's range within one block, and the whole word is then kept. Fitting that word for every hot block was not tried. In that run scans, gathers and outputs
all took a fifth to a third more CPU than in the one before, though outputs are mostly zstd. No pair on one machine shows that, so we suspect the machines.

The hubs showed only in the stages of 220 machines. One part of the night has 400, which fitted the old limit of 2,048, and twelve parts have 4,800.
**A profile of one part misses what grows with the parts.** A job's end also used to drop every other job's spare arrays.

Snappy gained a quarter in five of TPC-H's queries, and nothing in one run of all 22, where writing the repeated word was five times slower. We suspect that its stores were not inlined.
Workers now always inline `LittleEndian`.

## What failed

| Try | Outcome |
|---|---|
| `Unsafe` in place of checked words | Snappy gained 3%, blocks of numbers 2% and the symbols' encoder nothing. Only their old decoder gained, by 30% |
| A shorter chain in snappy's main loop, with both tags from one load | A random key took 9.3 ns for 8.2. The loop is bound by its instructions as much as by its chain |
| A snappy loop that writes each pair as one word | Rising ids took 5.6 ns for 9.6, but amounts 13.1 for 9.0 |
| Dense bits as whole bytes and a remainder, with no chain between rows | 102 samples for 108 |
| Clearing a page of text as a bucket takes it, to fetch it as a stream | 30 ns a string for 59 alone, with 128 buckets. In deep, 1,139 samples for 1,086 |
| Appending text in order, and gathering each bucket's at the end | 92 ns a string for 69 |
| The symbols' three tables in one array | 20.1% of a benchmark for 19.5 |
| Learning from slices of the sample | A third sooner, but addresses were 9% longer |
| Keeping a partial table of up to 256,000 groups when Chao's estimate says that they will fit | Eight jobs took 14.7 s for 14.3. Deferring won [once more](cache-misses.md) |
| Using fetched chunks' arrays and deferred rows' tables again (f61abf49) | The collector took 2.9 s of a night either way, and totals the same CPU |

The rows without a commit were throw-away edits.

## Not built

| Idea | Estimate |
|---|---|
| One code for a column through a whole job, on which joins and groups work. Only order and functions would decode it | A quarter of deep's CPU with private tables, and less where its scans are shared. It needs a stage that samples, and a rule for shared exchanges |
| Decoding short blocks straight into the joined batch | A block costs about 2.7 µs to read and 1.5 to write at 55 rows. A private night on 220 machines has 184 rows a block, so perhaps 3% there |
| Scattering in two levels, for thousands of buckets | 3 ns of the 24 that a row of totals takes to write |

Three fifths of encoding a table's files is zstd, whose bytes are pinned.
