# Where a night waits

## The trace

This is one warm night of c74db447 on 220 one-core workers, which took 58.4 s. A saturated pool meters about 185 busy cores, since the host takes the rest.

| Seconds | On the critical path | Busy cores | What the stages' records show |
|---|---|--:|---|
| 0 to 3 | Jobs come in, 20 a second | 7 to 101 | The month's third reader comes at 3.1 s |
| 3 to 13 | The month's shared scan | About 175 | The store sends up to 16 GB a second. Of its 113 GB, 26 were for scans that were given up, and 10 for one that got too far to start over |
| 13 to 19 | That scan's end | About 105 | The store sends almost nothing, and two workers report its 429s |
| 19 to 36 | The month's gather | About 145 | It has 533 slot-seconds, and shares its workers with the day's and the week's jobs |
| 36 to 50 | The month's jobs read it | 79 to 186 | One job's sample, of 16 slot-seconds, takes 10 s, and its cuts 4 more. Its window, of 393, cannot be planned until then |
| 50 to 58 | Their last four to five stages | 190 down to 16 | |

So with shared tables the leader is not the largest wait. Two rules were tried. **Neither is in the product**, since their gain has not been shown.

## Scans wait out a burst

A job starts alone, and starts over once a third reader of its table comes. We had taken that for cheap, as it is at most two seconds late. But a scan lends its slot while
it waits for the store, so in one second 220 workers had asked for 14 GB for one job. Cancelling it does not call those bytes back.

Under the first rule, a new job's large scans wait while jobs keep coming and some exchange is already shared, for at most 3 s. A night of private tables has no exchange, and
never waits. In this trace, each of those scans had its sharers within 1.7 s.

| Other option | Why not |
|---|---|
| Share at the second reader | It [loses with private tables](shared-exchange.md#how-it-stays-safe), and the first still starts over |
| Always wait out a burst | With private tables, the pool would idle for nothing |
| Cancel reads that are ahead of need | A worker has 64 under way at once, so most have begun |

## Brief stages go first

Among the jobs that may end the night, the longest upload went first. The window's job has a tiny output, so its brief stages ran only when nothing else could,
and the pool then idled through their barriers. Under the second rule, such a job goes first while its present stages are under a tenth of its later work. That also covers the last splits of a long stage.

## What the model says of them

Neither has been timed on separate machines, and the two were modelled only together. These are the medians and ranges of `scripts/simulate contest predict 5`, in seconds.

| Night | Before | After |
|---|---|---|
| 36 workers | 41.9 (40.5 to 42.9) | 40.8 (40.3 to 42.3) |
| 44 workers | 34.2 (33.8 to 35.0) | 34.7 (33.6 to 35.7) |
| 48 workers, three losses | 36.0 (34.9 to 36.3) | 34.6 (32.6 to 37.2) |
| 48 workers, tight and capped | 38.5 (37.0 to 44.0) | 39.5 (37.3 to 41.1) |
| Private tables, 36 workers | 82.9 (82.1 to 85.9) | 81.3 (77.9 to 82.9) |
| Private tables, 44 workers | 72.6 (64.7 to 74.0) | 67.1 (64.8 to 71.5) |
| Private tables, 48 workers, three losses | 66.3 (61.7 to 68.5) | 64.1 (61.3 to 65.6) |

Every pair of ranges overlaps. The private nights show the second rule alone. Small jobs' slowdown did not change.

## The leader

One coordinator took in the night's 80 jobs over 1,268 files in MinIO, with its worker drained and a profiler on. Cold, and built without its caches, it used 26 core-seconds, and 11 for the same again.
No method stood out: calls to the store were 37% of the samples, among them listings 13% and the witness 12%; planning was 17%, and footers 4%. Nothing was changed.
Private tables multiply the footers by the teams, so [having workers read them](private-tables.md#the-idle-start) is still the next thing to try there.
