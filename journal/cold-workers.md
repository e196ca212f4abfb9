# What a loss costs a short night: the replacement, not the repair

## The problem

Three late losses made the night 1.23 times as long, though only 8 to 17 slot-seconds were redone. We
suspected a stall in the scheduler's repairs.

We logged every task's hand-out, start and end in the leader, and drew the busy slots of each worker
over time. After a loss the survivors dipped for about a quarter of a second, and were then as busy as before. The time went elsewhere:

- A replacement joined 1.6 to 2.1 s after `up` was called.
- For its first 1.5 s it used one slot in two, while it loaded classes.
- Its tasks then took about four times as long as others'. The night's last large stage waited 0.8 s for two
  such workers, where a warm one needed 0.2 s.

Unless it says otherwise, a figure here is one run on a 32-core AMD EPYC (family 26) that other work kept at
a load of 25 to 45. CPU times there move by about 5%.

## Joining

From calling `up` to the leader's notice, two tries each, with a 5 GB worker:

| | Memory touched first | Not touched |
|---|---|---|
| No cache | 1.4 s, 6.5 s | 1.1 s, 1.2 s |
| A JDK AOT cache | 1.5 s, 1.5 s | **0.65 s, 0.65 s** |

The virtual machine backs its pages lazily, so touching 5 GB can take seconds. `up` now touches memory only
when it starts a whole cluster.

## Warming up

The cache also holds profiles, so the JVM can optimise a method without profiling it first.
[An earlier try](shuffle-path.md#starting-cold) had found a cache not worth a training run; it had not looked at
replacements. The training night is a web shop that shares no table or query with any benchmark. Workers' CPU in the
clean night:

| Cache | Slots | Compilers | Store, transfers and messages | All |
|---|--:|--:|--:|--:|
| None | 95 | 25 | 36 | 164 |
| Classes only | 95 | 24 | 37 | 165 |
| Trained with the workers' usual thresholds | 103 | 22 | 34 | 167 |
| Trained with low thresholds | 119 | 17 | 27 | 172 |
| The same, with no delay before profiling | 115 | 20 | 29 | 172 |
| The same, with `MinInlineFrequencyRatio=0` | 88 | 19 | 27 | 142 |
| **That, with word loads always inlined (kept)** | 86 | 19 | 28 | 141 |
| That, with the default thresholds at run time | 87 | 26 | 27 | 147 |
| That, with `AOTCompileEagerly` | 120 | 17 | 27 | 171 |

- Our first test trained on the night itself, gave 138, and misled us. Trained on other SQL, the cache gained nothing.
- More profiles made the glue faster and the kernels a quarter slower. A profile of each showed 12 s in
  `Unsafe.convEndian`, a one-line method under every word load, which was no longer inlined. The JVM had taken the call
  for a rare one. This is the cache's risk: its profiles are fixed, and a kernel can be compiled badly from them.
  After a change of JDK, compare a night with `-XX:AOTMode=off`.
- On a slower processor (family 25) that ran nothing else, the gain is within the noise: 19.0, 15.1 and 16.3 s with the
  cache, and 16.1, 17.1 and 16.5 s without. So the cache is kept for the replacements, and costs 20 s in each build.

The compilers still take about an eighth of a ten-second night. A worker could run queries of its own while idle. We did
not build that then, since it only moves the cost. [It came later](#the-first-night).

Before and after (`be10f5e`, and `4c5f3bf`, which has other changes too), alternating on the quiet machine:

| | Clean, s | Three losses, s | Idle with losses, slot-s |
|---|---|---|---|
| Before | 19.6, 19.1, 18.1 | 21.2, 24.6, 22.4 | 33, 73, 60 |
| After | 16.9, 17.1, 16.8 | 20.6, 19.4, 19.6 | 29, 28, 31 |

A loss now adds almost no idle time. What remains is the redone work, the lost slots, and the new JVMs' compilers.

## Putting less work at risk, which lost

The six largest jobs run side by side and end together, so each loss takes an eighth of six jobs' runs. Commit `329b460`
has switches that run them more nearly one after another: a team is owed time only against the teams that are still
there, and only a job's serial part makes it set the night's pace. It also duplicates a late task after 40 ms, rather than
1 s, when slots are idle. `a0dd053` removed them.

| | Simulated, clean and with losses, over the packed time (15 seeds) | Real, clean, s | With losses, s | Store's CPU, clean, s |
|---|---|---|---|---|
| As it is | 1.037, 1.181 | 16.9, 17.1, 16.8 | 20.6, 19.4, 19.6 | 20 to 22 |
| The trial | 1.038, 1.174 | 17.6, 17.9, 18.1 | 21.4, 19.5, 20.4 | 25 |

The simulated trial left duplicates as they are, and the model has no shared scans. Jobs that run side by side read a table once
between them, which is worth more than the work that they put at risk. Whenever the first job waits at a barrier the next one
starts anyway, so the work at risk fell only from 6.5% to 5.8%.

Lanes of 65,536 rows, for a processor with half the cache, made no difference either: 18.6, 17.3 and 15.6 s against
19.0, 15.1 and 16.3 s.

## The first night

On 220 one-core machines the first night took 66 s and the second 45. Each worker's JVM used 13.7 s more CPU in the first.
One worker on one core shows the same, and nearly all of the difference is the compilers' own time: the slots are soon as fast as they will be.
Each row is one run of a warm-up and a night at scale 0.2, on a machine at a load of 25 to 40, where the slots' time moves by a quarter.

| CPU, s | Optimising compiler | First compiler | Slots |
|---|--:|--:|--:|
| As it was | 6.9 | 2.2 | 20.3 |
| Without the cache's profiles | 6.3 | 2.3 | 22.4 |
| Less inlining, and no on-stack replacement | 4.3 | 1.9 | 30.2 |
| No optimising of the SDK, Jackson, streams and class generation | 7.8 | 2.9 | 25.0 |
| `AOTCompileEagerly` | 8.4 | 7.1 | 24.3 |

None gains. Fewer loop optimisations saved the compiler 1.7 s and cost the slots 2.8. With only the first compiler, a leader's second night took 13.6 s against 14.0, and with `AOTCompileEagerly` 50.

So the cost is moved to where it is free. A worker that has a machine to itself runs the training night's queries on made-up rows while it is idle (`Practice`).
**That saves no CPU:** three rounds took about 20 s of it, and there are five. It helps a pool that is started before its night, and not a replacement, which has tasks at once. A first night's time must be read with that in mind.

| Side by side, with no warm-up jobs; CPU, s | Compilers in the first night | The whole worker | In the second night |
|---|--:|--:|--:|
| Without | 9.9 | 39.9 | 29.6 |
| After three rounds | 4.7 | 33.7 | 26.0 |

What is left is the store's client, the links, and kernels that small rows do not reach.

On 220 machines, one run each on different machines, a worker's JVM then used 8.4 s more in the first night than in the second, against 13.7. **The night was no shorter:** 72 s against 52 warm.
Its pool stood nearly idle for 9 s at the end of the scans, probably for one store, and many workers were still practising as it began.

A worker with most of its machine's memory never touched its heap first, so its collector did, with all threads stopped. The kernel now fills the heap in the background (`HeapPages`).
That was not timed by itself, since this machine's pages are long since backed. Nor does a worker start more collector threads than it has cores: eight on one core, over untouched pages, are our guess at
the one worker that went silent among 30. Three such workers then ran a cold night with no silence, but the old code was not run that way.

For replacements, a log of classes showed Netty loading 700 of BouncyCastle's, from a signed jar that no cache can hold, only to read the node's key: 1.4 s of a start of 5 s on the busy machine. The JDK reads it now.
