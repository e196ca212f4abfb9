# Where work runs: crews, range width and when to fetch

Simulated figures are from `scripts/simulate contest NAME`; docs/scheduling.md has the current tables.
Each rival is a value of `Policy`, so the losers can still be run. Real figures are from the benchmark
night on 8 workers of 2 slots, on a machine whose load from other work was 75 to 100. Its makespans
mean little; its bytes and task counts are sound.

## Crews, or every job on all workers

A fixed width does not suit both a lone small job, which should have the pool, and a burst of 56, which
should have a worker each. So a job's width is its part of the work of its rivals, times two.

On the full night (one seed) crews did not win:

| | Makespan / packed | Network per byte written | Jobs touched by a loss | Small jobs' slowdown |
|---|---|---|---|---|
| Crews | 1.009 | 1.26 | 5.6 | 6.7 |
| All workers | 1.008 | 1.30 | 6.2 | 3.1 |

We expected a loss to touch most jobs without crews. It does not, because jobs run mostly one after
another, and that bounds the damage by itself. Crews are kept for what the model does not charge: each
holder of a stage is one more connection and one more request for each task. That is a judgement, not
a measurement, and it costs small jobs time. Wider crews for small jobs are the next thing to try.

On the benchmark's shape crews neither gain nor lose time: 1.039 times the packed time against 1.036.
They move 0.80 of the bytes written against 0.88. The first rule, which counted every job as a rival of
a short one, moved 0.62, but made small jobs 6.5 times as slow as on an empty pool. We gave the bytes
back for the latency. On real processes, pool CPU was 192 and 191 s with crews and 190 s without, so
on loopback the difference cannot be seen. Crews were not compared on separate machines.

## Combining for each split, or over a range

We expected wide ranges to save many bytes. On the real night they hardly do:

| Longest task | Splits in a task | Tasks | Bytes of runs |
|---|---|---|---|
| One split | 1.0 | 3,864 | 12,097 MB |
| 0.12 to 0.4 s | 1.6 | 2,407 | 11,992 MB |
| 1.5 s | 2.5 | 1,515 | 11,744 MB |

One run each. Hot keys are already combined inside one split, the stager allows the large stages ranges
of only 2 to 4, and the other keys seldom repeat within so few. So width is chosen for the leader's load
and for tails, not for bytes. Sealing less often than once a minute was not tried.

## Fetching in the slot, before it, or before the barrier

With 1.25 GB/s a worker, all three are within 0.1%. With 50 MB/s, on a shared pool:

| | Makespan / packed | Slots idle or waiting | Network per byte written |
|---|---|---|---|
| In the slot | 1.168 | 13.9% | 1.08 |
| Before the slot, first try | 1.094 | 8.5% | 1.07 |
| Early pull, first try | 1.428 | 29.9% | 2.08 |
| Before the slot, with scans in stalled slots | 1.011 | 0.8% | 1.06 |
| Early pull, with the crew held fixed | 1.014 | 1.0% | 1.31 |

The first tries are at `ea43047`, and the fixes at `4289fdb`.

- Holding no slot is not enough. A worker whose queue is all fetching has empty slots just the same.
  Giving those slots a scan, which needs no peer, removed most of the loss.
- Early pull first doubled the traffic, because the crew was chosen again at the barrier and the bytes
  were in the wrong homes. With the crew fixed it still moves a quarter more, since a busy pool seldom
  runs a consumer at home, and it gains nothing.
- For one job alone there is no scan to hide behind, and no extra traffic. At 25 MB/s early pull took
  1.305 times the packed time against 1.436. So it is on for a job that is alone, and otherwise off.

Consumers that start before the barrier and hold their slots were not built. Fetching in the slot is the
cheapest form of that, and already loses.

## How far ahead to hand out

With one queued task on a two-slot worker, 28 and 30 slot-seconds of the real night were idle; with two,
24 (one run). About 10 of those are the first 1.5 s, when few jobs have arrived. It is now two.

## What broke at 600 workers

Each showed first as a simulation that would not end.

| What | Cause | Fix |
|---|---|---|
| Most of the leader's time went on ticks | Four passes over 7,200 tasks, ten times a second | They run less often as the pool grows |
| Every step was slow for 3 s after a loss | 2,400 complaints, of 600 ranges each, were read again at each step | The cheap test comes first, equal complaints share one look-up, and they are read at most every 50 ms |
| 163,000 tasks were out at once | Until a silent holder was given up, each task that blocked made room for another | A worker gets no more of a stage while one of its tasks is blocked |
| Steps were slow during a repair | Each looked through every worker for a task to take back | Large pools look less often |
