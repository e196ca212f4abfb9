# Comparing with other engines

`docs/benchmarks.md` has the current figures. This is what we chose in measuring, and the figures of earlier commits.

## Choices

- **The warm-up reads other data** (seed 99,999), for every engine. Otherwise a cache of footers or scans
  could serve the timed night.
- **A wrong answer ends the benchmark**, so no figure exists without its check. `CheckerTest` plants each kind
  of wrong output.
- **Losses are placed by each engine's own clean run in the same round.** Fixed times would fall after the
  end of the faster engine's night.
- **The generator and the oracle are Java, and only the process handling is Python**, so that the demo needs
  no Python and the night is defined once.

## What sharing exchanges costs on loopback

TPC-H took 7.0, 6.3 and 7.6 s on `9e9013f`, in turns with 5.6, 5.2 and 5.2 s on `55aba27`. It moved 2.3 GB between workers, against 1.1.
At scale 5 its stages showed four shared exchanges, two of them of
`lineitem`. They took 22 slot-seconds, and the queries' own stages were no cheaper for them. So we raced three values of `SharedExchanges.MIN_REUSE`, in turns on
one machine, with seed 40927 and every answer right.

| `MIN_REUSE` | The night, s | Its small jobs' p95, s | TPC-H, s |
|---|---|---|---|
| 1.5, as it is | 13.0, 13.4, 14.5 | 2.8, 2.8, 3.3 | 8.7, 7.0, 8.1 |
| 4 | 15.4, 14.5, 15.7 | 3.0, 2.7, 3.4 | 5.6, 5.8, 6.0 |
| 999.9, so nothing is shared | 16.3, 16.2, 17.2 | 3.8, 2.7, 3.6 | 5.4, 6.0, 5.8 |

A higher bar mends TPC-H and costs the night 15%, so it stayed. The host withheld 59 CPU-seconds in the five minutes that had the first row's first runs and
Comet's first, and under 4 in the other turns.

Instead `f5d4f34` shares no exchange for a scan whose join drops most of it. TPC-H then moved 1.1 GB, and
[took as long as on `55aba27`](#020-beside-010).

We had two guesses for the slower small jobs, and neither held. They are as slow with nothing shared, so it is not the shared exchanges. They
are still slower than `55aba27`'s in a cluster's second night, with the same CPU in the coordinators, so cold code is not the whole of it.

## Figures of earlier commits

Unless it says otherwise, each of these sections' figures are of commit `de7a922`, on 32-core AMD EPYC virtual machines
that ran nothing else. The engines took turns for three rounds, and every answer was right. Runs are listed
in the order taken, and ratios are of medians. Runs of one thing differ by up to a half, so a small
difference means nothing.

### The night on loopback

Scale 1.25 and seed 7319, all on one machine (processor family 25, model 1):
`bench/compare 1f7eeda spark daybreak comet duckdb --seed 7319`.

| Engine | Clean, s | With three losses, s | Over Daybreak's, clean and with losses | CPU, s | Small jobs' p95, s |
|---|---|---|---|---|---|
| **Daybreak** | 14.2, 14.8, 14.9 | 17.1, 16.9, 17.5 | | 265 | 2.1 |
| Daybreak, with no shared scans | 18.7, 15.1, 16.6 | | 1.12 | 309 | 2.5 |
| Daybreak's [first version](baseline.md) | 28.5, 24.4, 22.4 | 27.1, 29.8, 24.9 | 1.65, 1.58 | 444 | 4.7 |
| Spark with Comet | 62.5, 76.9, 61.7 | 80.7, 77.7, 75.4 | 4.2, 4.5 | 1,035 | 44 |
| Spark | 133.3, 129.0, 119.0 | 154.7, 156.1, 147.3 | 8.7, 9.0 | 2,111 | 92 |
| DuckDB | 36.2, 27.9, 33.3 | | 2.3 | 405 | |

CPU and p95 are medians of the clean runs. The second row was run with
`DAYBREAK_WORKER_OPTS=-Ddaybreak.separateScans=true`. Comet was tuned on a Xeon, where it took 52 s and
DuckDB 24 s; Daybreak was not timed there.

Beside `55aba27`, in three alternating pairs with seed 8814, commit `96890d9` took 13.4, 13.1 and 16.4 s clean against 15.2, 14.4 and 14.5, and
17.5, 16.8 and 20.1 s with losses against 17.8, 18.8 and 22.1. **Its small jobs are slower:** their p95 was 2.8, 3.4 and 4.3 s against 2.2, 2.1 and 2.4.

Losing three of eight workers makes Daybreak's night 1.16 times as long, and Comet's 1.24. In the clean
nights, Daybreak's workers sent each other 10.3, 10.7 and 10.5 GB, and Comet shuffled 16.1 GB.

### Beside Comet, and into tables

These are of `9e9013f`, which came before 0.2.0, on seed 40927. The night was not timed with losses here.

| What | Makespan, s | CPU, s | Small jobs' p95, s |
|---|---|---|---|
| The night on Spark with Comet | 75.9, 68.5, 72.2 | 1,079 | 54, 48, 50 |
| **The night on Daybreak** | 13.0, 13.4, 14.5 | 199 | 2.8, 2.8, 3.3 |
| That, with each output a table | 14.8, 14.7, 16.2 | 220 | 3.4, 4.3, 4.6 |

The clean night is **5.4 times as fast as on Comet**. Daybreak's workers sent each other 8.2 GB, and Comet shuffled 16.0.

### TPC-H, and jobs alone

For jobs that run alone, the times are of all of them, one after another.

| What | Daybreak, s | Spark with Comet, s | Comet's time over Daybreak's |
|---|---|---|---|
| TPC-H at scale 10, all together | 6.0, 5.4, 5.4 | 23.4, 24.4, 22.7 | 4.3 |
| Each TPC-H query alone | 16.4, 16.6, 16.2 | 49.1, 51.3, 62.9 | From 1.9 (query 19) to 5.7 (query 11) |
| Each of the night's 30 kinds of job alone | 23.5, 26.7, 25.5 | 116.7, 125.6, 122.3 | From 2.4 (`billing_gap_day`) to 10.4 (`hub_traffic_day`) |

So no query or kind of job is slower than on Comet. The first two rows are from a second machine of the same
model. The last is from a faster one (family 26, model 2) that was not reserved for it. Its load average,
with the benchmark's own, had a median of 7 and a peak of 15.

### Small jobs into tables

At `9e9013f`, after each night, the same cluster ran the small jobs one at a time ([the `small` drill](../docs/contributing/drills.md)). A table costs 0.1 s more.

| Each output is | Median job, s | p95, s |
|---|---|---|
| One object | 0.32, 0.32, 0.34 | 0.51, 0.49, 0.55 |
| A table (`format=iceberg`) | 0.45, 0.40, 0.42 | 0.73, 0.58, 0.65 |

### Size, cores and a distant store

Daybreak's night on commit `737038d`, seed 5081, all on one machine.

| What | Makespan, s | Ratio |
|---|---|---|
| Scale 1.25, for comparison | 16.8, 23.4, 19.8 | |
| Scale 0.5 | 8.8, 12.1, 11.7 | |
| Scale 5 | 54.8, 83.7, 72.6 | Ten times the data takes 6.2 times as long |
| 50 ms added to every store request | 16.7, 22.1, 21.7 | 1.10 times as long |
| Two workers on 4 cores | 46.4, 49.0, 43.4 | 16 cores are 2.3 times as fast |

### A pause, and the commands

- On `cc0be56`, in one run, a night with one worker paused for good half-way took 19.8 s, against 23.3 and
  20.7 s clean.
- On `c2cdda9`, in five runs each from the shell, `status` took 0.38 to 0.46 s, and `submit --wait` of a
  tiny job 0.49 to 0.85 s.

### How those were taken

Each round was several calls of `bench/compare --rounds 1` with one work folder, so that the first version
and the switch for shared scans could take turns with the other engines. All five ran on one machine within
50 minutes, on a fresh seed. Commit `de7a922` is 1.65 times as fast as [the first version](baseline.md)
clean, and 1.58 times with losses, on 60% of its CPU time.

### What was missed

- **Sixteen cores are 2.3 times as fast as four**, against a goal of 3.5 (`737038d`). The machine itself gave
  only 2.7 to 3.6 times, and eight JVMs each compile the engine where two did. We did not measure how much of the gap
  each cause explains.
- **Workers send each other 10.5 GB**, against a goal of 5.3, a third of Comet's. At `737038d` it was 9.4 to 10.4.
  [Placement alone can meet the goal](night-budget.md#bytes-between-workers), at a fifth more makespan.

### What the figures do not show

- **Scale, four cores and store latency were not measured again** after `737038d`. The scheduler has changed
  since, and gives ordinary jobs wider crews.
- **The cost of store latency is known only roughly.** The medians give 1.10, against a limit of 1.15, but the clean
  runs span 16.8 to 23.4 s. [Two pairs on a faster machine](parquet-scan.md#hiding-the-stores-latency) gave 1.09 and 1.15.
- **So is the gain from sharing scans.** All three nights without it were slower than all three with it, by 2% to 32%
  in each round. Without it the night is still 3.8 times as fast as on Comet.
- **Slots are idle for 8% to 11% of the clean night**, and wait for input for 1%. The first version waited for
  7% to 20%.
- **Losses make the night 1.16 times as long**, against 1.11 for the first version, though both lose about 2.5 s.
  Only 14 to 17 slot-seconds are recomputed; [the replacements start cold](cold-workers.md).
- **The ratio to Comet may be smaller on the Xeon that Comet was tuned on.** Comet took 52 s there and 62 s here, DuckDB
  24 s and 33 s, and Spark 128 s and 129 s. Daybreak was not timed there.

## 0.2.0 beside 0.1.0

The night's figures are of commit `9e9013f`, on 32-core AMD EPYC virtual machines (family 25, model 1) that ran nothing else. The night has scale
1.25 and seed 40927, and TPC-H scale 10. What is compared took turns for three rounds on one machine, by [the method](../docs/benchmarks.md#the-method)
of `bench/compare`, and every answer was right. Runs are listed in the order taken. CPU is the workers', and it and the ratios are of medians.
Runs of one thing differ by up to a quarter, so a small difference means nothing.

To repeat it, run `bench/compare 55aba27 daybreak --seed 40927`, and again with `--workload tpch --faults`.

| What | Commit | Makespan, s | CPU, s | Small jobs' p95, s |
|---|---|---|---|---|
| The night | `55aba27` | 15.0, 15.1, 13.5 | 228 | 2.4, 2.2, 1.6 |
| | **`9e9013f`** | 13.2, 13.2, 14.2 | 200 | 3.2, 2.9, 2.6 |
| A second night on that cluster | `55aba27` | 12.8, 13.3, 11.8 | 192 | 1.8, 2.6, 1.6 |
| | **`9e9013f`** | 11.4, 11.1, 11.6 | 167 | 2.2, 2.3, 2.9 |
| The night with three losses | `55aba27` | 17.9, 17.3, 17.3 | 261 | 1.9, 1.9, 2.6 |
| | **`9e9013f`** | 18.4, 16.6, 17.9 | 263 | 3.6, 3.3, 2.9 |
| TPC-H, all together | `55aba27` | 6.1, 5.8, 6.1 | 80 | |
| | **`f5d4f34`** | 6.0, 5.8, 6.0 | 83 | |

The clean night takes 12% less time, and with losses about the same. **The night's small jobs are slower**, for no known reason.
TPC-H takes the same time. It is of a later commit, which [shares fewer exchanges](#what-sharing-exchanges-costs-on-loopback);
the night was not timed here again after that change.

## 0.4.0 beside 0.3.0, on a noisy machine

Before [the race on a quiet one](#040-beside-030), 96628b99 ran at scale 1 on a machine whose host was busy. Its clean nights took 11.9, 13.1 and 9.6 s, against 15.6, 12.6 and 10.4 on 62225b15.
With losses they took 15.8, 11.0 and 14.7 s, against 18.4, 17.3 and 13.9. So it lost one round of each.

## 0.4.0 beside 0.3.0

The night has scale 1.25, on 32-core AMD EPYC machines that ran nothing else.
To repeat it, run `bench/compare 1f7eeda 62225b15 daybreak --seed 71599`. Each pair of rows is of one machine, and the commits in bold are 0.4.0 but for its last fixes.

| Commit | Clean, s | CPU, s | Small jobs' p95, s | With three losses, s | CPU, s |
|---|---|---|---|---|---|
| 0.3.0, `62225b15` | 14.3, 13.4, 12.7 | 202 | 3.6, 3.8, 2.6 | 18.1, 17.5, 16.5 | 259 |
| **`b896c564`** | 11.5, 11.7, 11.3 | 167 | 2.2, 3.1, 3.5 | 15.2, 15.0, 14.8 | 215 |
| The first version, `1f7eeda` | 27.5, 22.4, 21.3 | 347 | 5.5, 4.3, 3.6 | 26.5, 25.7, 28.0 | 410 |
| **`c19b5df7`** | 11.2, 11.0, 12.2 | 163 | 3.4, 2.7, 3.6 | 14.4, 14.1, 16.8 | 207 |

The night takes 14% less time than on 0.3.0, both clean and with losses.
