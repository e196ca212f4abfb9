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

## What was missed, or not measured

- **Sixteen cores are 2.2 times as fast as four**, against a goal of 3.5 (one run of 49.1 s, two of 23.3 and
  20.7). The same night cost 181 useful slot-seconds on two workers and 286 to 319 on eight, and 248 CPU-seconds
  against 380 to 418. Eight JVMs each compile the engine and shuffle between processes, and the virtual cores
  may be hyperthreads or share caches. We did not separate these causes.
- **Slots are idle for 10% to 12% of the clean night, and wait for input for another 4% to 5%** (`c2cdda9`). The
  first version waited for 8% and was idle for 6%.
- **Losses cost more than they did**: 1.23 times the clean night, against 1.12 for the first version in the same
  sitting. Only 8 to 17 slot-seconds are recomputed, while idle time grows by 13 to 27. So the cost is a stall or
  a tail, not redone work; we have not found which.
- **A window over a hot key takes 1.43 times as long as with even keys**, against a goal of 1.3 (one run: 1.99 s
  and 1.39 s).
- **Sharing scans showed no gain** on this night: 23.3 and 20.7 s with it, 20.6 and 20.4 s without. Nor can two
  runs of 18.5 and 24.1 s say whether 50 ms of store latency costs less than 15%.
- **Not measured**: scale 5, the bytes moved between workers, a third round of Comet beside the final code, and
  Spark and DuckDB in that same sitting. Each needed more time than was left.

The ratio to Comet is larger here than it would be against Comet's 52 s on the Xeon that it was tuned on. Every
engine that ran on both was slower on this EPYC: Comet by 1.35 times, Spark by 1.1, DuckDB by 1.15 to 1.7.
