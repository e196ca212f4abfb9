# Repeats, longer blocks, and the reversible hash for tables

## The problem

In a private night on 220 machines, tasks took 3,574 of the workers' 9,463 core-seconds. Nearly all the rest moved bytes and blocks, and [the tasks' profile is flat](roofline.md).
So we read the stages' accounts for rows that took more bytes or blocks than they needed. **Each change is worth a few percent of a workload at most, and none was timed alone on separate machines.**

Jobs ran in one process with blocks written as for other machines, both builds at once, on a loaded Intel Xeon. Bytes and blocks are sound, and CPU varies by about 5%. Every output kept its bytes.

## What each change gains

| Change | Measured on | Before | After |
|---|---|---|---|
| A job that writes a table has the reversible hash | Made-up rows of totals, in 16,384 buckets | 5.98 bytes a row; 19.1 ns | 4.45; 20.1 |
| A block has each string once (`Repeats`) | Deep at scale 0.3 | 2,337 MB; 32.9 core-s | 2,246; 33.2 |
| | Its three moves that carry an account's address | 61, 83 and 82 bytes a row | 45, 65 and 72 |
| Blocks grow once short ones have cost what the room would | Five of the night's jobs, in up to 4,096 buckets | 677,000 blocks; 614 MB | 514,000; 606 |
| A copied table's text stays coded up to 65,536 rows | Four jobs with 18,000 hubs, on two real workers | 15.3 s of slots' CPU | 14.6 |
| A dictionary remembers its longest string | The same | 3% of their samples | Not timed |

- **Tables.** The two hashes differ only for a lone number. So a table that is keyed by text or several columns never needed the old one, nor did a job that reads such a table.
  One that is keyed by a number pays a last move for it. We take that only for a grouping of 2 billion rows, whose result mostly moves anyway: on 450 machines, all 6 GB of totals did.
  Footers cannot tell a smaller grouping that reduces from one that does not, whose bytes would double.
- **Repeats** cost about 16 ns a row to look for. While they do not repay that, one block in 32 is searched.
- **Short blocks.** Deferred rows reach the writer a few buckets at a time. It judged the need for room by the mean of all buckets, and so wrote about twice the blocks.

## Combining a month's scan

On 48 machines, four scans of a month combined nothing but the hot key. They had two reasons.

| Two such jobs at scale 0.5 | Not deferred | Deferred |
|---|---|---|
| In tasks of 2.2 million rows | 58 million rows; 483 MB; 9.5 core-s | 30 million; 342; 8.8 |
| In tasks of 500,000 | 58 million; 492; 9.1 | 43 million; 438; 9.7 |

Their keys repeat about 1.4 times in a million rows, and deferring asked for 2, a figure from loopback. Across a network it now asks for 1. By the second row, that about breaks even in short tasks.

And three of them ran about one row group a task. They were cut into 1,728 splits in case [wide tasks](wide-tasks.md) paid, and short jobs then held tasks to 90 ms.
A scan that cannot combine had 377 splits, which nothing shortens. Now the first kind may be as long as the second, up to 0.4 s. By arithmetic the two together save 3% of that night's CPU. Small jobs may wait a little longer.

## Not built

| Idea | Estimate |
|---|---|
| Writing a number's key once for its rows in a block | 8 to 11 bits a row for 6 ns, and so under 1% of a night's CPU |
| Carrying symbols' codes through stages | 8% of deep's CPU, where its goal needs 28%. Strings are still encoded again at every move |
| The reversible hash for shared exchanges | 1% of a night's CPU. A job could not then read one beside a table that lies by a number |
