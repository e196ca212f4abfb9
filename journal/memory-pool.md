# Sharing memory without waiting

## The problem

Several tasks, each a chain of operators on its own thread, share one pool. None may deadlock or
starve with every slot full on a 512 MB worker, and a job that came first must not keep everything.

## Options

Only the last was built; the others were rejected by reasoning.

- **A fixed share for each slot.** Simple, but a lone large join spills with seven eighths of the
  pool idle.
- **Blocking, with revocation callbacks.** The pool picks a victim, asks it to spill and makes the
  asker wait. The victim may itself be waiting, or be between two calls with a batch lent out, so every
  operator would need a second, re-entrant way to spill.
- **A threshold that moves with the free memory.** A holder may have at most twice what is still free.
  Operators ask once a batch, and a refusal is the only signal. Nobody waits, there is one spill path in
  each operator, and it runs on the operator's own thread.

The third has a hole: a join table that is being probed cannot shrink, so latecomers would get 2/9,
2/27 and so on of the pool. A quarter of the pool is therefore kept as a guarantee for each slot.

## What failed

The first night on two workers of 512 MB killed both with `OutOfMemoryError`, after 76 of 80 jobs. We
expected a join table or an aggregation. The two heap dumps, of 248 MB heaps, showed neither:

| Holder | First worker, MB | Second, MB |
|---|--:|--:|
| Parquet pages and chunks | 112 | 84 |
| Indexes of runs | 80 | 50 |
| Exchange buffers | 3 | 15 |

The night's files have pages of several MB, which a scan cannot do without, so the pool was full. The
exchange writer, refused, did as it was told and halved its blocks, down to 8 rows. Each block then cost
32 bytes of index that nobody counted, for as long as the run lived. Giving back 3 MB cost 70.

Now the writer keeps up to a slot's guarantee whatever the pool says, and repacks its waiting rows
when a value outgrows its field, where it used to cut every bucket's block short. The same night then
passed, with at most 176 MB live after a full collection.

That night still spends much of its time in the collector, because the pool and its caches fill the old
generation. One run each, on a busy machine:

| Collector | Night, s | Pauses in each worker, s | Most live after a full collection, MB |
|---|--:|--:|--:|
| Parallel (kept) | 37 | 14 | 182 |
| Parallel, with a fifth of the heap young | 38 | 14 | 185 |
| G1 | 28 | 7 | 230 |

G1 is faster here, but its large arrays round up to whole regions, which left it 26 MB from the end of
its 256 MB heap. One run is too little to trade that margin for.

## Long rows

Strings are views, so a join can emit 2,048 rows of 100 KB for nothing. The next operator copies them
before it asks for memory: 200 MB in one step. Every operator's output is now cut at 1 MiB of text, and
merges and windows on disk read fewer rows at once. Ten queries over 600 MB of such rows (grouping,
joining, windows, output) then gave DuckDB's answers in a 256 MB heap.

## Scratch

Every call in an expression, and every column of an operator, had arrays of 2,048 values that the
pool did not count. A thousand `sum(CASE …)` columns exhausted a 256 MB heap. We wrote 34 greedy queries:
wide, deep, long in text, or with hundreds of joins, windows or grouping sets. Each ran alone in a
256 MB heap with four slots and a pool of 128 MB.

| Version | Died | Refused | Finished |
|---|--:|--:|--:|
| Before | 19 | 4 | 11 |
| With all the changes below (db72c5e) | 0 | 7 | 27 |

One query had 300 `count(DISTINCT)`s at first. Its work grows with their square, so it was stopped after
100 s and cut to 60. Five of the seven need megabytes for each of hundreds of values in one row, 98,000
parts, 2,000 window calls, or groups of tens of MiB of text. The other two scan 1,500 columns in four
tasks at once, which overruns the pool. A cluster tries such a task again, and one process does not.

| Option | Outcome |
|---|---|
| Only count, and refuse | Not built: a thousand columns is an ordinary pivot, and must finish |
| Lend arrays between calls, as registers | Not built. It does nothing for the columns themselves, which were half of the deaths, and every kernel would lose its own arrays |
| Shorten batches by the stage's size (kept) | Arrays are sized by what comes, so one number bounds all operators. Ordinary stages keep 2,048 rows |

Text and tables by dictionary entry depend on the data, so they are counted as they grow.

The night at scale 0.25 in one process, three runs of each side by side, took 36.8, 37.6 and 37.5 s of
CPU before and 37.9, 39.1 and 36.4 s after. A second pass in the same JVM took 23.9, 22.6 and 20.7 s, and
23.8, 22.7 and 20.9 s.

Then 33 of them ran at once on two workers of 512 MB, beside a stream of small jobs. Workers still
died, and heap dumps gave three causes:

| Holder | Cause | Change |
|---|---|---|
| Nine tasks, none large | Each holder was within the rules, and together they were a quarter over the pool | Past an eighth over, the largest tasks fail and run again |
| 140 MB of `string_agg` | Forty heaps of text doubled in one batch | A table of long text reserves for its doubling |
| A `LIMIT` of 900,000 | It doubled while a consumer's last batch kept its old arrays alive | It reserves for that, and the batch is let go first |

A random query over 90,000 rows found one more. Null hashes as zero, so a large `string_agg` group of
each was spilled to the same partition for ever. An aggregation now spills six levels deep at most.

A sort had the same fault: it doubled to 128 MB, and only then was refused.

After those changes both workers lived, with peaks of 509 and 506 MiB. Of the 33, 29 finished and four
failed with their cause. All 30 small jobs finished, but the slowest took 98 s, since every slot was held
by a task too large to pause. Beside four greedy jobs, most took 0.3 s and the slowest 11 s. We did not
build the remedy, which is to refuse a wanted task's next request so that it spills and can pause.

The new rule also costs the ordinary night on such workers: two to four tasks fail and run again.

A stage that is too large for a slot first failed with `OUT_OF_MEMORY`, which is tried alone three
times. Both workers then stood draining for a trial, and other teams' jobs waited a minute. It is now
the job's own error, at once.

## Spare arrays

A task builds its pipeline again for each bucket. Keeping a group table or sort buffer for the next one
was first done under a reservation. That made memory that nobody needed count against those who did,
so spares became cache entries, which the pool drops on demand.
