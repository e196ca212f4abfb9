# The race with Comet, in three rounds

## The question

[One round](pool-of-220.md#twins-of-slow-scans-and-the-race-with-comet) on 48 two-core machines gave 4.5 times Comet, before the rules for tails, nicer tasks and the changes to strings.
One machine has no network, which is where the engines differ most.

**In three alternating rounds on a fresh seed, what are the ratios for the night with losses, for private tables and for deep? How long does totals take, and what does HTTPS cost?**
One pool of 48 runs the nights, and another the rest.

## The answer, on 46e31d92

[The manual](../docs/benchmarks.md#on-separate-machines) has every run. The two pools cost 185 core-hours, and each was given back when its runs had ended.

| | 0.2.0 | 46e31d92 | Goal |
|---|--:|--:|--:|
| The night with losses, over Comet | 4.1 | 5.3 | 5 |
| With private tables | 1.9 | 2.8 | 3 |
| Deep | 2.4 | 2.5 | 3.5 |
| Totals, s | 45.7 | 38.3 | 24 |

The columns are of other machines. Comet took 3 to 5% longer on the later ones.

- **One of the night's three rounds gave only 4.7.** That run took no more CPU than the others.
- **Deep gained nothing here,** though one machine had shown 14% less CPU. Its workers' machines took 3,171 s of CPU, against 3,084 on 0.2.0.
- **Totals gained only from less idling.** Its CPU is the same, and 38% of that is outside the worker: the router, the tunnels and the kernel.
- Comet's one night over HTTPS failed in every job, because its native reader did not trust the driver's certificate. The driver is mended, which a small night on one machine showed, but no ratio is known for HTTPS.

## On 0.2.0

The pool is 48 two-core AMD EPYC virtual machines of 8 GB, each with a worker of two slots and 5 GB. Twelve four-core stores hold one part each,
and there are three coordinators. The links are tunnels that use the machines' own cores, and the host takes about 15% of the CPU. Daybreak has TLS.
Every answer was right. The night has a seed that nothing was tuned on; deep and totals had been profiled on theirs. Runs are listed in the order taken. CPU and bytes are sums over the workers' machines, and they and the ratios are of medians.

```sh
bench/drive load pool "$HOST" /var/tmp/drive night=night,scale=1,seed=48817 warm=warm_up,scale=0.3
bench/drive run pool "$HOST" /var/tmp/drive --name first --rounds 3 --engine comet=/opt/comet \
  'daybreak warm:warm night:warm night:wipe@18s,wipe@25s,wipe@30s' \
  'comet spark.comet.exec.shuffle.compression.codec=zstd spark.io.compression.codec=zstd spark.sql.shuffle.partitions=192 night:warm night:wipe@75s,wipe@105s,wipe@125s'
```

### The night

The engines took turns for three rounds. Each turn is a new cluster, which a first night warms. In the second, three workers are wiped, at about 50, 70 and 80% of the way.

| Engine | First night, s | With losses, s | With losses: CPU, s | From the store, GB | From peers, GB | Small jobs' p95, s |
|---|---|---|---|---|---|---|
| **Daybreak `9e9013f`** | 46.6, 47.1, 47.4 | **37.7, 39.0, 35.6** | 2,306 | 45 | 63 | 15.7 |
| Spark with Comet | 167.8, 169.4, 166.1 | 153.4, 158.6, 149.9 | 11,812 | 184 | 104 | 53.5 |
| Daybreak `55aba27` | 101.5, 106.6, 94.3 | 71.5, 76.2, 67.2 | 4,638 | 142 | 148 | 15.9 |
| Daybreak `9e9013f`, with private tables | | 88.2, 79.1, 76.3 | 4,797 | 169 | 145 | 42.0 |

With losses Daybreak is **4.1 times as fast as Comet**: 4.07, 4.07 and 4.21 in the three rounds. With private tables it is **1.9 times**, and first nights are 3.6 times as fast.

- Only `9e9013f` ran 24 small jobs before its first night, which flatters that column.
- Comet's settings are the better of [two that were tried on these machines](night-order.md#tuning-comet-for-this-pool). It shares nothing between jobs, so it was not run with private tables.
- Daybreak's leader remembers the shared tables' footers from the first night. It had not seen the private ones. Comet's tables are listed before its clock starts.

### Little memory, slow disks, and single large jobs

*Tight* is `memory=1600m cache=500m`. *Capped* disks do 750 operations and 125 MiB a second. Daybreak's runs are on warmed clusters, and those of `55aba27` on new ones.

| Workload | Engine | Makespan, s | CPU, s | From the store, GB | From peers, GB | Disk at its peak, GB |
|---|---|---|---|---|---|---|
| The night, tight and capped, after a first of 51.0 s | `f5d4f34` | 64.6, 41.3, 70.6 | 2,785 | 52 | 72 | 50 |
| Totals, 10 billion rows into 200 million keys, tight | `f5d4f34` | 45.9, 45.7, 44.7 | 2,412 | 105 | 82 | 78 |
| That, with warm keys | `f5d4f34` | 48.9, 44.5, 49.6 | 2,572 | 102 | 90 | 87 |
| That, with even keys and three workers wiped at 85% | `f5d4f34` | 41.8, 49.1, 41.7 | 2,422 | 99 | 83 | 79 |
| That, with no losses, into a table | `f5d4f34` | 48.2, 40.3, 41.4 | 2,591 | 99 | 80 | 80 |
| Totals into 14 million keys, tight | `f5d4f34` | 28.8, 27.9, 29.4 | 1,499 | 100 | 14 | 5 |
| | `55aba27` | 69.1 | 3,964 | 105 | 103 | 161 |
| Deep, at scale 1 | `9e9013f` | 44.5, 42.5, 42.0 | 3,084 | 33 | 100 | 44 |
| | Spark with Comet | 100.9 | 7,777 | 58 | 134 | 135 |
| | `55aba27` | 143.5 | 8,193 | 46 | 370 | 302 |

- In the capped nights no worker was set aside, but 32 to 63 slot-seconds were repeated or discarded. In the two slow ones the pool stood nearly idle for 20 s, at the end of a gather.
- Totals runs at about **36% of [its floor](totals-floor.md)**. An earlier commit took 37.5 s on other machines of this kind, so it may have become slower.
- Only the second run with losses had much to redo. In the others the work that the wiped workers held was no longer needed.
- Deep is **2.4 times** as fast as on Comet, and its workers receive 0.7 of Comet's bytes.
- [The long job](checkpoints.md) has its own, smaller pool.
