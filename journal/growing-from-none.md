# Growing a pool from no workers, and probes

## The metric

`daybreak_workers_needed` was 0 while jobs with no deadline waited, and 1 for a whole night if the pool had no workers. The sizing divided today's slots by today's workers, and so gave up without any.
But a job's last run gives its work whatever the pool, and the ledger keeps the workers that have gone. The sizing now takes the next workers to be like the last 16.

A job with no deadline had to ask for something:

| Option | Why not, or why |
|---|---|
| One worker | A night of such jobs would run on one machine |
| An hour from now | The pool shrinks as the work does, so the end keeps receding |
| **An hour from its submission, at least 15 minutes from now, and at least twice its least time** | It ends, an old job causes no rush, and no job asks for slots that it cannot fill |

A first trial ran 16 jobs, due in 60 s, on an idle machine of 32 cores. The autoscaler's workers count from their start to their exit, and the fixed pool only during the night.

| Run | Autoscaled, from none | 4 fixed workers | Ratio |
|---|---|---|---|
| 1 | 48.1 s, 191 worker-s | 45.9 s, 183 worker-s | 1.04 |
| 2 | 52.4 s, 198 worker-s | 47.2 s, 189 worker-s | 1.05 |
| 3 | 52.0 s, 198 worker-s | 46.2 s, 185 worker-s | 1.07 |

Each time it went to 5 workers within 5 s, and back to none. Three fixed workers were not run, and the jobs were alike, known and submitted at once.

`bench/autoscale-night.py FOLDER SHAPE` now has harder nights, and shrinks the fixed pool until it misses a deadline. At ec681424 each ran three times, with workers of one slot, on its own 10 cores of an idle machine.
The autoscaler met every deadline and went back to no workers.

| Night | Autoscaled, worker-s | Best fixed pool | Its worker-s | Ratio |
|---|---|---|---|---|
| `even`: 16 jobs, due in 45 s | 159, 159, 154 | 3, but 4 in the first run, where 3 took 45.1 s | 138, 134, 134 | 1.15, 1.18, 1.15 |
| `new`: the same, never run before | 160, 165, 159 | 3 | 135, 133, 133 | 1.18, 1.24, 1.20 |
| `waves`: 13 unlike jobs, in three waves | 151, 158, 147 | 3 | 126, 125, 125 | 1.20, **1.26**, 1.17 |

One run of nine missed the goal of 1.25. The excess is 20 to 33 worker-s, and was 8 to 13 in the first trial. It holds each start of a worker, and the 5 s for which the example keeps
one that is no longer asked for. The fixed pool pays for neither. Longer nights, and machines that take minutes to start, are not measured.

The example now stops all workers as soon as the metric is 0, since they could only stand idle. At 8a265e81, on 9 or 10 cores each of a machine that ran three nights at once, it again met every deadline.

| Night | Autoscaled, worker-s | Best fixed pool, of 3 | Ratio |
|---|---|---|---|
| `even` | 148 | 131 | 1.14 |
| `new` | 144 | 129 | 1.12 |
| `waves` | 160, 147, 144, 138 | 125, 125, 123, 124 | **1.28**, 1.18, 1.17, 1.12 |

Most nights are cheaper, though old and new did not run in turn. **One of six still misses.** In `waves` the pool now goes to none between the first two waves, and so starts four more cold workers.
The run that missed also shrank to three and then grew to five within a wave. The work itself is about 114 worker-s, so the excess probably follows the number of starts, at about 3 worker-s each.

### Two readings to grow

Three nights of `waves` at db832f1a and 68a900a5 ran under a load of 55 to 105 on 32 cores, where the work took two to three times as long. They took 462, 330 and 407 worker-s, and missed 12, 3 and 9 deadlines, so they say nothing of the goal.
But their readings, twice a second, showed a cause. The sizing takes a new worker to be there at once, so in a deadline's last seconds the number leaps, as from 4 to over 9 and back within a second. The example started workers for that, which never got a task.
It had also let workers go after 5 s while all were busy, and started others later.

Since 09bb7faa a pool that has workers grows only on two readings in a row, and keeps a spare worker for 15. The leader's number is unchanged, since it cannot know how long a machine takes to start.
**What that gains has not been measured,** so the figures above stand. `AUTOSCALERS` has the script run the old example and the new in turn.

## Probes

A worker's `/readyz` passes if a leader has pinged it within 10 s. One rule covers a refused version, wrong credentials and a missing leader. Its `/healthz` does not fail for those, since an orchestrator would then restart every worker during an outage of the coordinators, and lose their runs.

A coordinator is ready once it has as many workers' links as any other. It waits for two minutes at most, so that one worker which cannot reach it does not stop a rolling restart.

A coordinator at a new address took 30 to 55 s to be ready, and 30 s even with the JDK's cache of names at 1 s. Ratis's gRPC has a cache of its own, of 30 s, which reads `networkaddress.cache.ttl` as a system property and not as a security property.
Nodes now set both to 2 s. Three coordinators were restarted in turn, each on an empty folder and at a new address, on a busy machine.
They were ready 2.8 to 4.2 s after they listened (six restarts, three of them under a running job), and with both caches at 30 s after 4.8, 34.1 and 34.1 s. No worker was lost and no work redone either way. What each cache costs by itself was not measured.

That was repeated at 09bb7faa, under a load of 113 on 32 cores, with each node in a cgroup of 1 GiB and on a read-only root. The three were ready 3.3, 3.5 and 3.3 s after they listened, and a start took 8 s before that.
No node passed 414 MB. `test_probes.py` has the probes and the restarts, but not the new address.
