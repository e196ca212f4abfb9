# The independent check

The check was written from the design, the interface and the manual, by a model that wrote none of
the system and fixed none of it. [The fault check](../docs/fault-check.md) says how to run it.

## What is promised to a client or a reader

| Promise | Checked by |
|---|---|
| A succeeded job has one complete output, with the bytes of a `reference` run, so every record counted once | `WRONG_OUTPUT` |
| It is there as soon as success is reported | `MISSING_OUTPUT` |
| No partial, duplicate or changing output is visible; an overwrite has no gap; a failed or cancelled job publishes nothing; one live job owns a key | `WRONG_OUTPUT`, `CHANGING_OUTPUT` |
| An acknowledged job survives any coordinator's crash, and its old, empty or damaged disk | `LOST_JOB` |
| It ends once. A cancellation wins or comes too late, and its reply says which | `CHANGED_ENDING` |
| Lost machines, bad disks and a bad store never fail a job. A replaced input fails it by name, or does not change its answer | `UNJUSTIFIED_ENDING`, `WRONG_OUTPUT` |
| A repeated key gives the same job | `DUPLICATE_JOB` |
| Jobs finish while a majority of coordinators and one worker are reachable | `LOST_JOB`, under each night's lasting faults |
| No run, spill file or open upload remains, even on a worker that was away | `LEFT_BEHIND` |
| A restarted node rejoins | `NODE_FAILED` |
| Work flows within 3 s of the leader's death with nothing made again, and within 5 s of a worker's silence; a busy pool suspects no one | `--recovery` |

Not seen from outside, and so left to the simulator and the unit tests: the exact cover itself, the
size of the leader's state, eviction by rank, and a split that kills its worker.

## Method

- **Record first, judge afterwards.** Every reply is stored with the times of its request and its
  answer, and two events are ordered only if they do not overlap. The judge is a pure function of
  that record, so doctored records can test it, and it works unchanged when the nodes are elsewhere.
- **The judge never reads the faults.** It would be easy to excuse a failure that came during a bad
  one. Only a client's own act excuses anything.
- **The reader uses the AWS SDK directly**, round the faulty proxy, and none of Daybreak's storage code.
- **Clients never stop.** At a scale that leaves room for hundreds of faults, a night of 80 jobs
  takes about 5 s, and most faults would fall on an idle pool. So each client starts its next job when
  its last has ended.
- **Runs stay in memory for 10 s**, so files are damaged at the end of a round, when a fault has held
  jobs up, and damage counts as a fault only if it met a file.
- The first version healed every fault within 20 s. That cannot tell a job that routes round a dead
  node from one that waits for it, so nights now end with faults that are never healed.
