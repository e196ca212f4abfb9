# Where a night with private tables spends a worker

## Method

`5c566c42` ran `night+private` at scale 0.8 into tables, on `bench/drive local`: six one-core workers of two slots, with TLS between them and to the store.
Its jobs scan about 870 million rows, and write 630 million to runs. async-profiler sampled a warm night. *In memory*, a worker has 2 GB.
*On disk* is `memory=700m cache=200m disk-rate=40m`. Each column is one run, with every answer right, on an AMD EPYC whose other work kept its load above 60.
So CPU and bytes mean something, and times do not. That machine's loops take about twice as long as on an idle one.

The floors are arithmetic, from [those of single steps](roofline.md#floors) and the rows of each.

## CPU, in core-seconds

| Cause | In memory | On disk | Floor | The floor is |
|---|--:|--:|--:|---|
| The store's client | 18.5 | 17.4 | 4 | 11 GB through a socket and a cipher. The 5,300 requests take 1 ms each, mostly in the interpreter |
| Decompressing and decoding | 21.8 | 19.1 | 9 | Snappy's chain of loads, and a copy of each value |
| Partial aggregates, with their deferred rows | 18.3 | 16.2 | 4 | A slot and a state for each row, and a scatter for the deferred |
| Hashing, writing and packing runs | 19.1 | 18.3 | 5 | 6 ns a row, and the text |
| Serving and fetching them, and their files | 11.6 | 13.9 | 2 | 0.6 ns a byte |
| Reading them | 5.9 | 6.8 | 1 | 1.6 ns a row |
| Final aggregates, joins, windows and expressions | 27.3 | 23.8 | 7 | About three loads from a core's cache for each row of each |
| Sorting and encoding outputs | 7.2 | 6.5 | 3 | Mostly zstd |
| The collector | 10.2 | 22.5 | 0 | Nothing need be allocated for a row |
| The compilers | 5.8 | 7.7 | 0 | In a long night |
| Control and the rest | 12.3 | 18.8 | 1 | Of this, 1.3 and 4.6 rearm compiled code after full collections, and 1.5 watch the process's size |
| **All** | **158** | **171** | **36** | |

## Bytes

| | In memory, GB | On disk, GB | Floor | The floor is |
|---|--:|--:|--:|---|
| From the store | 11.0 | 11.0 | 11.0 | The chunks of the columns that the jobs name, in the row groups that their filters leave |
| Runs written | 5.3 | 5.4 | About 4 | Each key once for each task, at its entropy |
| Of those, sent to a peer | 3.4 | 3.6 | About 2.6 | The same share |
| Written to disk | 0.5 | 3.5 | 0; about 2 | What the workers' memory for blocks cannot hold until it is read |
| Read from disk | 0.1 | 2.5 | 0; about 2 | The same |

Six jobs that read a month have half of the runs, and the 56 small ones a sixth.

## What follows

- **Bytes are near their floors.** On separate machines they cost over half of the CPU, mostly outside the worker. So no change to a worker can halve that night.
- **The largest gap that has one cause is allocation.** A worker allocates about 0.5 GB for each second of its tasks. Fetched chunks, a writer's waiting rows and deferred rows
  live long enough to be copied to the old generation, and then need full collections. With little memory that is 16% of all.
- **A large pool's exchange costs more.** With the 4,096 to 16,384 buckets of 600 workers, writing and reading runs was 42% of the tasks' CPU, in one process. A block then has 60 to 150 rows.
- The operators' profile is still flat. The largest method is Snappy's loop, at 5%.

## What was then changed

Each row was measured by itself, on a loaded machine, and most in one process.

| Change | What it gains in this night |
|---|---|
| [Wide tasks for the scans of a month](wide-tasks.md#the-night-never-used-them) | Three scans write 57% fewer bytes on three workers. On 30, those are 5.6 of the night's 42 GB of runs |
| [No deferring where it is wasted](wide-tasks.md#the-night-never-used-them) | 7% of the CPU of five jobs with wide tasks, and up to a quarter of `hub_traffic`'s |
| [A trial of each large key filter](key-filter-trials.md) | By the stages' accounts, up to 2 of the 38 GB between 30 workers. [Its own figures](key-filter-trials.md#what-it-gains-by-itself) came later |
| [A test moves in place of its text](reading-once.md) | 6% of `lane_load`'s bytes |
| [Snappy's rising ids](parquet-scan.md#snappy-again) | Under 1% of the tasks' CPU |
| Reusing large arrays (52f6df35) | Not timed by itself. The collector is now about 4% of a worker of 3 GB, and was 6% of one of 2 GB |

**Together they made no difference that three rounds could show.** On one quiet machine with eight workers, the night at scale 0.7 took 12.9 s against 0.5.0's 12.6 clean, and 13.9 against 13.9 with losses.
Its CPU was 176 core-seconds against 172, and 169 against 181. Workers sent each other 2.7, 2.6 and 2.4 GB in the clean nights, against 2.7, 3.0 and 2.5. That pool is too small for the trials, and its bytes cost little.
So the goal of four times Comet's speed is missed, at 3.8 with losses and 3.6 clean. Comet took 47.6 and 45.7 s clean, and 54.7 and 51.0 with losses. Its third round did not fit the time that was set.

## What stands between this and twice the limit

- **The stores' links.** Thirty workers read 84 GB from three stores in 88 to 100 s, which is about all that those can send. The sizes of the columns that the jobs name add up to 85 GB.
  If each team's jobs read a chunk only once it would be 73. That needs a cache of chunks on the workers' disks, and scans that return to the same workers. Comet reads only a tenth more.
- **Bytes between workers are near their entropy.** A row of `lane_load` has 45 bits, of which 26 are its key, after its bucket and its order have given back 16. Only combining makes them fewer, or so we thought: [keys repeat](repeated-keys.md).
- **Operators are flat.** Tasks are 66% of a warm worker, and under 4% of their time is in code that is not fully compiled. The largest method has 6%, and the next 3%.

| Tried, or priced | Outcome |
|---|---|
| 4,096 buckets in place of 512, so blocks of about 110 rows as on 600 workers | About 15% more of the tasks' CPU, with no method over 2%. Bytes rise by 0 to 11%, the most where blocks have dictionaries. Longer tasks are the cure |
| Lanes of 16,000 rows in place of 262,000 | A window's own work falls from 62 ns a row to 34, as its gathers hit the cache. Writing and reading the shorter blocks takes most of that back |
| Cutting a window's lane in its reader, or permuting packed rows | Not built. By arithmetic, under 1% of the night |
| Reading a column that only breaks ties when rows tie | Not built. It is 4 GB, but the hot key ties in every row group |

## The short night, once more

On one machine the clean night is 2.8 times as fast as Comet's, and four times would be 9.5 s. We looked for a local gain, and **found none worth a change.**
On a quiet machine with eight workers, at scale 0.7, f3e4be71 took 14.6 and 13.1 s, and 29.5 while its host was disturbed. 09bb7faa took 13.9, 13.2 and 13.3. Every answer was right.

| Of 16 slots' 13.3 s | Seconds |
|---|--:|
| In tasks | 9.5 |
| Idle | 3.6 |
| Waiting for input | 0.2 |

The workers' machines use 6 to 12 of their 16 cores for the first four seconds, while the jobs come, and about 15 from then to the end. There is no tail: the last stages take 0.1 s.
So the tasks alone take the whole of the goal. And the machines' 181 s of CPU would take 11.3 s with no core idle, which is 3.4 times Comet's speed.

Three workers' first night at scale 0.27 was profiled on a loaded machine. These are shares of their CPU, without the practice that they did while idle.

| Threads | Share | The largest parts |
|---|--:|---|
| Slots | 61% | Snappy has an eighth of that. No other method has 5%, and a tenth is in code that is not yet optimised |
| Compilers | 17% | Three quarters are the optimising one |
| Reading the store | 10% | A quarter is the socket and its copies. Half is in code that is not yet optimised |
| Serving and fetching runs | 4% | |
| The collector | 2% | |

A second night on the same workers took 58 s of CPU against 81. We suspected that large jobs were held for sharers at the start, but nothing is shared in this night, so none is.
A job's admission takes 0.4 s on the quiet machine. The leader's profile is flat too: calls of the store have a seventh, the compilers a sixth, and half of its own code's time is not yet optimised.
