# Many jobs that write one table

A backfill submits a job for each day of one table. The figures are of 120 one-row jobs with `overwrite_partitions`, on MinIO, three coordinators and two workers, all on four cores.
Each is one run on a machine that other work was loading, so trust the leader's CPU and the count of files more than the times. "In turn" is five jobs, one after another, scaled to 120.

| Design | At once | In turn | The leader's CPU | Load average |
|---|---|---|---|---|
| Every job commits as soon as it can, as in 0.3.0 (an earlier run) | 390 s | 36 s | Not recorded | Not recorded |
| Commits to one table take turns | 132 s | 41 s | 119 s | 140 |
| And the pool's own commits are judged together | 26 s | 41 s | 36 s | 43 |

With turns no try was lost: 126 commits left 379 metadata files. The guess that this would be enough was wrong. Each job still checked for a conflict by comparing every snapshot since its base
with that one's parent, which is two reads for each, and so quadratic too. A job's append or replacement of partitions leaves a new file wherever it changes anything. So a run of those is now
compared end to end, and only in the manifests whose bounds hold the job's partitions. Other engines' snapshots are still checked one by one.

A commit that takes over 3 s lets one more start beside it, so that a single hung request does not hold up the table.
