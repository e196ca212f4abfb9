# Fewer bytes for a night that is bound by its disks

## The problem

Twenty real workers with disks of 12 MB/s ran five rounds of the private night in 770 s, at 210bd811. Their cores were busy for 246 s, and each disk wrote for 448. So bytes were worth far more than CPU.

The stages' accounts had 212 GB of runs.

| Rows | GB | Bits a row | Of which the key |
|---|--:|--:|--:|
| Scans for windows | 37 | 79 to 84 | About 24 |
| Scans for joins, and for distinct counts that cannot combine | 54 | 38 to 68 | About 24; 34 if spread by several keys |
| Partial aggregates and tops of scans | About 40 | 41 to 96 | About 24 |
| Shared exchanges of a day's scans, within a team | 19 | 108 to 112, written twice | |

We had called these [near their entropy](private-night-budget.md), which holds only if all keys differ. Of two million scans, half repeat a key.

## What each change gains

In one process at scale 0.6, cut for 20 workers, with all variants at once on a loaded machine. The figures are MB of a job's runs. Every output kept its bytes.

| Job | Before | Longer blocks | And each key once (`RepeatedKeys`) |
|---|--:|--:|--:|
| `lane_load`, a month | 307 | 300 | 269 |
| `customer_reach`, a week | 89 | 88 | 79 |
| `hub_dwell`, a week | 102 | 101 | 91 |
| `customer_margin`, a week | 78 | 78 | 71 |
| Samples in writing blocks | 1,070 | 1,177 | 1,220 |

Without the longer blocks, repeated keys saved 6% of such jobs, and with them 8%, when cut for eight workers. The jobs' CPU did not change by more than its noise.

| Change | Job | MB | Core-seconds |
|---|---|---|---|
| Distinct values are spread by themselves (`LoneKeys`) | Distinct shipments of each hub | 47 to 32 | 0.8 to 0.9 |
| That, where a hub's name is a key | `hub_traffic`, a week | 72 to **75** | 2.2 to 2.9 |
| That, with the name looked up after the move | The same | 72 to 55 | 2.3 to 1.9 |

All 80 jobs went from 3,368 MB to 3,142, in 98 and 97 core-seconds. On eight real workers, the night sent 2.4, 2.3 and 2.5 GB against 2.7, 2.6 and 2.4, in a third fewer blocks.

All of those figures came before one fix. A block with too few repeats stops the search for the next 31, and a bucket's last few rows counted as such a block. Without that, the rows of one test take 13.9 bits for 19.4.

## Wide tasks, again

Three scans of a month wrote 250 million rows each on those 20 workers, and of ten that we looked at only one seemed to combine for a whole worker. By arithmetic a split would have saved 0.87 MB, and the rule asked for 0.84, so chance decided.
It priced a byte at both ends of its move, and now also counts the disk. Those scans should then write about a third less, or 4% of the night. **That was not measured on a pool.**

## What failed, or was only priced

| Try | Outcome |
|---|---|
| Sorting a block by three more bits than its digit, in place of two | 0.4% fewer bytes, for 6% more time in writing |
| Loading each cell's line before the scatter, a second time | 771 samples for 461 |
| Loading a page of text as a bucket takes it | 162 for 158 |
| Leaving a hot key among the rows of a wide task | Its bypass fell from 255 samples to 59, and the job took 3.8 s for 3.6 |
| Snappy's literal lengths from a pass ahead | 9.1 ns for 10.1 on text, and nothing on numbers |
| A date as its distance from a time's day | Not built: 1% of the night's bytes |
| Entropy codes for the other fields | Not built: about 3% |
| No column for breaking ties | Not built: 6%, but a hot key always ties |

## What stands between a short night and four times Comet

[On one machine](../docs/benchmarks.md#with-private-tables) none of this shows, since bytes cost little there. The new JVMs do.
At scale 0.6, four workers took 94 core-seconds for their second night. Six took 158 for their first, after the usual small jobs. Both are single runs of 210bd811 on a loaded machine, and these are their samples.

| Core-seconds | Second night, four workers | First night, six |
|---|--:|--:|
| Slots | 58 | 71 |
| Compilers | 4 | 19 |
| The store's client | 7 | 13 |
| The meter of stops, which has since been made cheaper | 1 | 6 |
| All others | 14 | 24 |

So each worker seems to pay about 10 core-seconds once, in a night that gives it 23. A longer night should hide that.
