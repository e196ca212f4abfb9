# The baseline

Commit `1f7eedae69a170f0ec839dbe3e6cd4b7c85969d7` is the first that runs the whole night on a cluster,
from SQL to committed outputs. Later versions are measured against it:

```sh
bench/compare 1f7eeda daybreak comet spark duckdb
```

On that commit itself, the command is `bench/compare`. The harness drives Daybreak only through `up`,
`night`, `nodes` and `down`, so one harness can time any two versions.

## Figures

The night at scale 1.25, seed 1, by the method of `docs/benchmarks.md`, on an otherwise idle 32-core
AMD EPYC virtual machine. The engines took turns, three rounds. All 80 outputs of all 21 runs were right.

| Engine | Clean, s | Three late losses, s | CPU, s | Small jobs' p95, s |
|---|---|---|---|---|
| Daybreak `1f7eeda` | 27.9, **27.3**, 24.1 | 28.2, **28.2**, 27.0 | 494 | 5.1 |
| Spark with Comet | 71.7, **71.7**, 74.1 | 74.9, 82.0, **78.8** | 1,112 | 45.7 |
| Spark | 165.1, **141.6**, 134.5 | 161.0, 142.3, **154.0** | 2,085 | 86.9 |
| DuckDB | 27.2, **38.3**, 39.7 | | 461 | |

Runs are in the order they were taken, with the median in bold. CPU and p95 are medians of the clean runs.
The baseline is 2.6 times as fast as Comet clean, and 2.8 times with losses; against Spark, 5.2 and 5.5.

Two cautions. The machine drifted: Spark's first clean run was slower than its run with losses, and
DuckDB's three runs span 46%, for a reason we did not find. And Comet's settings were tuned on a Xeon,
where it took 52 s, so the ratio may be smaller on other processors.

## That it was right

On this commit, for seeds 1 and 2, as Parquet and as CSV, the night ran on 8 workers of 2 slots against
MinIO: once clean, and once with three workers killed and wiped at 50%, 70% and 85% and the leader killed
at 60% (`bench/compare daybreak --faults failover --keep-outputs`). In all eight nights, all 80 outputs
matched DuckDB's answers and had the SHA-256 of their `daybreak reference` run.

## What it showed

- We expected the first complete version to be near Spark, and to need a long climb. It was past twice
  Comet's speed before any profile had been taken.
- The pool used 426 CPU-seconds, against a plan of 170. Its slots were useful for 71% to 87% of the
  night; the rest was waiting for input (7% to 19%) and idleness (6% to 10%).
- The three losses cost 22 to 28 slot-seconds of recomputation, and about 1 s of makespan.
