# What the fixes of 0.3.0 and 0.5.0 cost in time

Each bug's own file has what its fix costs in availability, formats and protocol.

`bench/compare daybreak --rounds 1 --seed 70611` ran in a checkout of each commit in turn, three times, on a 32-core AMD EPYC virtual machine that ran
nothing else. Its host was busy, so runs are slower than those in `docs/benchmarks.md`, and vary. Every answer was right. Runs are in the order taken.

| The night | Commit | Makespan, s | CPU, s | Small jobs' p95, s |
|---|---|---|---|---|
| Clean | `adbea711` | 25.4, 25.1, 22.1 | 392, 414, 376 | 9.3, 7.5, 6.2 |
| | `bb8d1693` | 24.2, 23.0, 22.1 | 398, 386, 371 | 7.7, 8.4, 6.8 |
| With three losses | `adbea711` | 30.7, 28.6, 31.3 | 464, 463, 501 | 6.8, 6.7, 7.0 |
| | `bb8d1693` | 33.9, 29.8, 30.9 | 536, 486, 506 | 8.0, 8.3, 9.9 |

The makespans differ by less than the runs do. With losses, the small jobs' p95 was higher in all three runs, by 1.2 to 2.9 s; the cause was not looked for.

## All the fixes

The same was run with seed 71187 on `dcb9f72d`, after which only one condition of a coordinator's start changed. This host was quiet, so do not compare the two tables. Every answer was right.

| The night | Commit | Makespan, s | CPU, s | Small jobs' p95, s |
|---|---|---|---|---|
| Clean | `adbea711` | 14.3, 15.5, 13.0 | 258, 278, 232 | 3.5, 3.5, 2.9 |
| | `dcb9f72d` | 14.5, 14.0, 14.4 | 260, 249, 260 | 3.4, 3.2, 4.2 |
| With three losses | `adbea711` | 18.5, 18.9, 17.1 | 324, 323, 299 | 3.2, 2.9, 2.8 |
| | `dcb9f72d` | 20.3, 18.8, 19.3 | 354, 331, 337 | 3.7, 4.0, 3.6 |

Clean nights differ by less than the runs do. With losses, the median makespan and CPU time are 4% higher, and the small jobs' p95 is again higher in all three runs, by 0.5 to 1.1 s.

## The fixes of 0.5.0, up to `bb510581`

The same was run with seed 80109. Every answer was right. The host was busy during the second run of `bb510581`.

| The night | Commit | Makespan, s | CPU, s | Small jobs' p95, s |
|---|---|---|---|---|
| Clean | `ea6dbdd6` | 12.3, 12.7, 13.5 | 226, 230, 239 | 3.9, 4.2, 3.8 |
| | `bb510581` | 13.0, 14.0, 13.4 | 233, 250, 237 | 3.7, 4.7, 4.4 |
| With three losses | `ea6dbdd6` | 16.1, 15.1, 17.3 | 280, 257, 292 | 3.5, 3.0, 4.5 |
| | `bb510581` | 15.5, 17.8, 16.2 | 271, 304, 283 | 3.5, 4.8, 3.1 |

The median makespan is 6% higher clean, and 1% with losses. Both lie within the range of the old runs. Scripts were not timed.

## The fixes of 0.5.0, up to `509b825c`

The same was run with seed 80309. Every answer was right.

| The night | Commit | Makespan, s | CPU, s | Small jobs' p95, s |
|---|---|---|---|---|
| Clean | `ea6dbdd6` | 13.9, 13.4, 11.8 | 249, 243, 205 | 4.2, 3.9, 3.2 |
| | `509b825c` | 15.1, 13.2, 13.0 | 264, 233, 234 | 5.3, 4.5, 4.3 |
| With three losses | `ea6dbdd6` | 17.6, 16.7, 15.7 | 298, 287, 268 | 3.8, 3.8, 2.7 |
| | `509b825c` | 18.0, 16.2, 15.3 | 315, 281, 268 | 5.0, 4.4, 4.3 |

The makespans differ by less than the runs do. The small jobs' p95 was higher in all six pairs, by 0.6 to 1.6 s; the cause was not looked for. Scripts were not timed.

## The fixes of 0.5.0, up to `d8678bc1`

The same was run with seed 80409. Every answer was right. The host was busy during the second run of `d8678bc1`.

| The night | Commit | Makespan, s | CPU, s | Small jobs' p95, s |
|---|---|---|---|---|
| Clean | `ea6dbdd6` | 12.6, 13.4, 11.8 | 215, 241, 213 | 3.1, 3.5, 3.5 |
| | `d8678bc1` | 12.8, 15.8, 12.7 | 227, 262, 225 | 4.0, 5.4, 4.3 |
| With three losses | `ea6dbdd6` | 15.7, 16.5, 15.6 | 273, 282, 268 | 3.4, 4.0, 4.4 |
| | `d8678bc1` | 17.1, 18.0, 15.1 | 288, 306, 261 | 4.4, 4.4, 4.2 |

The median makespan is 2% higher clean, and 9% with losses. The median CPU time is 5 to 6% higher.

After each night, a new pool of two workers ran one script, which creates, fills, updates, deletes from, checks and drops 20 tables of three rows in a local warehouse.
It took 19.3, 20.4 and 18.5 s at `ea6dbdd6`, and 22.8, 22.6 and 21.7 s at `d8678bc1`. That is 18% more, or 28 ms for each of its 121 statements.

## All the fixes of 0.5.0

The same was run with seed 80509. Every answer was right.

| The night | Commit | Makespan, s | CPU, s | Small jobs' p95, s |
|---|---|---|---|---|
| Clean | `ea6dbdd6` | 12.3, 14.3, 13.9 | 223, 252, 234 | 3.4, 4.3, 4.1 |
| | `62c89510` | 13.6, 13.7, 13.6 | 243, 243, 238 | 4.2, 4.2, 4.4 |
| With three losses | `ea6dbdd6` | 17.5, 18.1, 15.5 | 300, 302, 259 | 4.1, 4.2, 2.7 |
| | `62c89510` | 19.3, 16.9, 16.1 | 312, 297, 271 | 5.9, 4.3, 4.3 |

The makespans differ by less than the runs do. With losses, the small jobs' p95 was higher in all three pairs.
The script of small statements took 20.6, 19.8 and 18.8 s at `ea6dbdd6`, and 23.1, 27.4 and 20.7 s at `62c89510`. The median is 17% higher.

In availability, trails cost the most. With a local `state`, a submission is accepted only once its output's bucket answers a write, where
0.4.0 accepted it at once: with a bucket that never answered, `submit` was still waiting after 250 s. Other teams were not held up.
