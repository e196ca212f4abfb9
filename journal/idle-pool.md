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

So with shared tables the leader is not the largest wait. A second trace, of db0c7c3a, had one slow store, and showed the same waits. The counts below are from it.

## Scans that are given up

A job starts alone, and starts over once a third reader of its table comes. We had taken that for cheap, as it is at most two seconds late. But a scan lends its slot while
it waits for the store, so in one second 220 workers had asked for 14 GB for one job. Cancelling it does not call those bytes back.

Two rules now prevent that.

- **The last run.** When a table's last reader ends, the leader works out which exchange would have served them all, and remembers it for each scan, by team, table, columns and keys.
  The first such scan of the next night opens it at once. Remembering by table alone would make every daytime query redistribute the table, and then spoil the memory.
- **A hold.** A scan that is not remembered waits for up to 3 s while jobs keep coming and some exchange is already shared. A night of private tables has no exchange, and never waits.
  In the first trace, each of those scans had its sharers within 1.7 s.

The first rule mends two more things. The day's table had two exchanges, since the first three readers did not need all of its columns. And `shipments` was shared in one night and scanned five times in the next,
probably because one reader had got too far to start over. A job also no longer tells the scheduler of stages that it is about to give up.

On three workers with a tenth of the night, a first night read 496 MB from the store and discarded 0.9 slot-seconds. The second read 417 MB and discarded none. Those are single runs, and every answer was right.

| Other option | Why not |
|---|---|
| Share at the second reader | It [loses with private tables](shared-exchange.md#how-it-stays-safe), and the first still starts over |
| Always wait out a burst | With private tables, the pool would idle for nothing |
| Cancel reads that are ahead of need | A worker has 64 under way at once, so most have begun |

## Brief stages go first

Among the jobs that may end the night, the longest upload went first. The window's job has a tiny output, so its sample of 7 slot-seconds took 6 to 11 s,
and the pool later idled through its barriers. Two rules replace that.

- Critical jobs go in order of what follows their present stages, which is Jackson's rule for one machine with delivery times.
- A stage of under 2% of the work that is left passes even the jobs that are owed time.

These are the medians of `scripts/simulate contest predict 7`, in seconds. Nearly all ranges overlap, since these pools are small and seldom idle. So the model shows only that the rules cost nothing.

| Night | Before | The order alone | Brief stages alone | Both | Both, with crews as before (kept) |
|---|--:|--:|--:|--:|--:|
| 36 workers | 40.3 | 40.8 | 39.9 | 40.4 | 40.6 |
| 44 workers | 34.0 | 34.9 | 34.7 | 34.6 | 34.4 |
| 48 workers, three losses | 35.6 | 35.0 | 34.7 | 34.2 | 35.2 |
| Private tables, 36 workers | 75.1 | 72.3 | 71.4 | 72.6 | 72.9 |
| Private tables, 44 workers | 62.1 | 61.9 | 62.1 | 62.7 | 60.1 |
| Private tables, 48 workers, three losses | 57.7 | 57.5 | 61.6 | 59.7 | 57.1 |

At first a brief job also had a critical job's crew, and with private tables 7% more bytes moved.

Having the gather take the window's sample was not built. It saves one job one brief stage, and puts about 2 MB of samples on the barrier that every reader waits for.

## Small jobs, and small shared tables

| In the trace | Change |
|---|---|
| The day's scan lay on about 37 workers, which served six replicas. Those gathers had 6 slot-seconds each, and took 5 s | A shared scan has up to a split and a worker for each two lanes |
| Fifteen small jobs each sent a key filter of 6 MB to about 50 tasks from one worker. It dropped about half of 90 MB, and added two barriers | No filter is made whose holder must serve over 32 MB, and over four times what it drops for one reader |
| `shipments` was gathered three times, and the month's joins with it ran in 88 splits | Beside a larger table it is gathered once, by that table's owners, and those joins have 220 splits |

These were checked by the plans, with lanes and tables cut down in proportion for 220 workers. None has been timed alone.

## On 220 machines, with those rules

One run of e3b1aead, which has other changes too, and neither the last row above nor its final rule for filters. Every answer was right.

| The second night | db0c7c3a | e3b1aead |
|---|--:|--:|
| Makespan, s | 78.5, with a slow store | 52.8 |
| Discarded slot-seconds | 566 | 2 |
| Rows that the window's job moved, millions | 896 | 156 |
| Small jobs' p95, s | 43 | 27 |
| The day's gathers, s | 5 | 5 to 9 |
| The sample, s | 5.9 | 9.5 |

**The last two did not gain.** The day's gathers now ran beside the month's scan, and their tasks took ten times the slot time. Urgent tasks get a slot at once, but share its core with the threads that read and serve for others.

The sample ended with the other five jobs' first stages, seconds after the pool's CPU had fallen, and none of its splits had left its owner. We infer a few slow owners, on which the week's short jobs came first.
By the time those were done, every job's rest was brief. Taking a split from such an owner does not help, since sending all of its columns costs more than running it. So the owners must be given less to begin with, which is not built.

Three small changes followed from that trace, and have not been timed.

- A join with a small shared table had only as many splits as that had buckets: 64 for 87 million rows. Such a table now has a bucket for each slot.
- The leader took 1.6 s to plan from 56,000 samples. Rows that are known to be hot now give an eighth as many.
- Workers with room each went through all owners for a split to take, which was 15% of the leader's loop. A pass now looks once.

## The tails of stages

Two further nights on 220 machines took 45.5 and 44.9 s, and the second recorded each stage's last tasks. Its workers used 6,021 core-seconds, which is 33 s of the pool.
So waits cost 12 s, nearly all after the month's gather.

| In the trace | Change |
|---|---|
| Late stages of 64 to 158 splits took two to three times their CPU in slot time, on a pool that was half idle. Width counted slots, and a worker was filled before the next was asked | Whole cores are handed out first, the fastest first, and width counts cores |
| A stage of 1.2 slot-seconds took 3.7 s, though no task of it waited long on a worker. Its job's 22 such stages together were near the limit for a brief one | A stage of under a tenth of its job's rest is brief too, and brief tasks pause others |
| Tasks waited 12,400 s for input in all, and held their places in the queues meanwhile. Short jobs' splits were handed to their owners up to 3.6 s late | An urgent job's split goes to the worker that has its input, whenever it would get a slot there at once |
| Four workers were about four times as slow as the rest, and ran the last task of many stages | They get none of a stage's last splits but their own (`SlowWorkers`) |
| Readers fetched 24 GB of gathered rows, a fifth of all bytes between peers, and stolen splits often ended last. Sharing a core had made each look worth moving | A split's time is taken as on a core of its own |
| A small table's scan waited for the size of the other side, at the end of the longest chain | It goes ahead if it is under 5% of that side's work |

None of these has been timed alone. Tests count where the tasks go.

The model's pools have equal machines and a core for each slot, so it can show only what the rules cost. Its nights stayed within 2%, but for the one with tight memory and capped disks:

| Median of 25 seeds | s |
|---|--:|
| None of the rules | 38.7 |
| All, with any job's local splits filling stalled slots (d95f377d) | 43.0 |
| With only urgent jobs' (kept) | 40.2 |
| That, and brief tasks pause none | 39.0 |

There slots stall behind disks, and a local split adds to their reads. Pausing was kept, since every aggregate over a hot exchange now begins with a brief stage.

**On 220 machines the night did not get shorter.** These are single runs, with other changes too, and every answer was right. The second pool was slower: the month's scan took 229 core-seconds against 174.

| The second night | Before | 5f3f1091 |
|---|--:|--:|
| Makespan, s | 44.9 | 52.2 |
| After the month's gather, s | 19.2 | 18.8 |
| Small jobs' p95, s | 22.1 | 21.9 |
| Runs of jobs' own stages, GB | 64.5 | 46.8 |
| From peers, GB | 118 | 101 |
| Requests, thousands | 612 | 781 |

The further requests are very likely the price of whole cores, which give a narrow stage twice as many holders.
Nine in ten tasks of a month's aggregate now end within 1 s, and the last after 4 to 9 s. Those are on slow owners, or were taken from one and waited 4 to 5 s for their input.
Late in the night every job's rest is brief, so the window's sample passed nobody on such an owner, and took 11 s. Slow machines need smaller shares of the gather.

We first blamed one night's late month scan on jobs that started over. But their abandoned stages had never begun: the jobs reached the scheduler late, and in the next night the scan began at 2.2 s.
We also misread the bytes in a gather's account as a second move of its input. They are its readers' fetches.

| Not built | Why |
|---|---|
| Earlier twins of late tasks | Most late tasks waited for a slow holder, which a twin would ask again |
| More splits in late stages | Each asks every holder, and they were not short of splits but of cores |
| A window's cold buckets before its hot ones are cut | Other jobs have enough work for that time |

With private tables the pool is saturated from 8 s to 58 of 65, so its order has little to give. There the week's key filters drop nothing, since both tables are cut by the same dates. No footer shows that.

## The leader

One coordinator took in the night's 80 jobs over 1,268 files in MinIO, with its worker drained and a profiler on. Cold, and built without its caches, it used 26 core-seconds, and 11 for the same again.
No method stood out: calls to the store were 37% of the samples, among them listings 13% and the witness 12%; planning was 17%, and footers 4%. Nothing was changed.
Private tables multiply the footers by the teams, so [having workers read them](private-tables.md#the-idle-start) is still the next thing to try there.

The 103 queries of TPC-DS took a leader 32, 20 and 18 core-seconds in three nights, beside the workers' 32, 16 and 12 slot-seconds, with lanes of 16,384 rows. In the later two, the stager was 9% of the Java samples,
the optimizer 5%, the binder 5%, encoding plans and messages 14%, the scheduler 9% and answering the client's polls 6%. So planning is not most of it, and nothing was changed.

## Stealing that never ended

One fault seed in 100,000, number 5732773, left two jobs running forever. A one-slot owner had two tasks that fetched from a paused worker. `Stealing` took each back after 2.1 s,
and the owner, which then had room, was given it again. A simulated fetch times out after 3 s, so no task lasted long enough to act on the failure.

Now a split that is stolen after a second or more beside an empty slot is left twice as long the next time. First steals, and steals from workers whose slots are full, are as before.
That seed's jobs end by 11.1 s. A ban on second steals was not tried, since it would leave a task on a worker whose fetches never end. The effect on a real night was not measured.
