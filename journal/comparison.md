# Comparing with other engines

`docs/benchmarks.md` has the figures. This is what we chose in measuring them, and what they do not show.

## Choices

- **The warm-up reads other data** (seed 99,999), for every engine. Otherwise a cache of footers or scans
  could serve the timed night.
- **A wrong answer ends the benchmark**, so no figure exists without its check. `CheckerTest` plants each kind
  of wrong output.
- **Losses are placed by each engine's own clean run in the same round.** Fixed times would fall after the
  end of the faster engine's night.
- **The generator and the oracle are Java, and only the process handling is Python**, so that the demo needs
  no Python and the night is defined once.

## How the final figures were taken

Each round was several calls of `bench/compare --rounds 1` with one work folder, so that the first version
and the switch for shared scans could take turns with the other engines. All five ran on one machine within
50 minutes, on a fresh seed. The final code is 1.65 times as fast as [the first version](baseline.md)
clean, and 1.58 times with losses, on 60% of its CPU time.

## What was missed

- **Sixteen cores are 2.3 times as fast as four**, against a goal of 3.5 (`737038d`). The machine itself gave
  only 2.7 to 3.6 times, and eight JVMs each compile the engine where two did. We did not measure how much of the gap
  each cause explains.
- **Workers send each other 10.5 GB**, against a goal of 5.3, a third of Comet's. At `737038d` it was 9.4 to 10.4.
  [Placement alone can meet the goal](night-budget.md#bytes-between-workers), at a fifth more makespan.

## What the figures do not show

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
