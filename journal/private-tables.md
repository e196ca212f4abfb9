# A night in which nothing is shared

With private tables, 30 teams read the same files under their own names and ETags. On 47 separate machines `791329a` took 101.2 s,
where three times Comet's speed needs about 55. The pool stood idle for 35 s while the two-core leader read 12,000 footers, and the
workers then received 306 GB.

## The idle start

We profiled a leader on one machine, with as many footers. Of its 41 core-seconds, 13 went on compiling, 10 on the reads, and
under 1 on parsing the footers. Of the reads, 8.8 s were inside the SDK's `getObject`, and only 2.7 of those in its HTTP client.

| Option | Verdict |
|---|---|
| Examine a small sample, and let workers read the rest | Not built. Types that drift among up to 2,048 files are reconciled today, and would be refused. A table of 300,000 files is sampled already |
| Have workers fetch the footers | [Built later](#workers-fetch-the-footers) |
| Send GETs with the SDK's signer and connections, without its pipeline (`PlainGets`) | Kept. The leader's reading threads took 8.1 s for 12.6. Four cold workers' reads took 15.4 s for 23.4, on a night of 175 |
| Our own signer, on bare connections | Not built. It could save at most 8 more of those 175, and would have to repeat the SDK's proxies and TLS |
| Earlier pins' reads first (`BackgroundReads.asSeries`) | Kept, and not enough: see below |
| Less inlining and later optimisation in the leader's JVM | 47 core-seconds for a whole run against 52, which is within the noise. Not kept |
| Only the first compiler | 35 against 52. Not kept: it would slow a large pool's scheduler all night, which we did not measure |
| A larger cache of footers | Kept: a sixteenth of the heap. It helps only a leader's later nights |
| A few submissions at a time (`Turnstile`) | Kept |

With cheaper and ordered reads, the pool was idle for 10 s on 36 workers, and mostly idle for 17 s in another run on 44. The benchmark's
router had also stopped listing the stores again for each alias.

We had taken the order of reads for the whole cause. But a submission passes the planners' queue about five times, and each time
behind all the others, so jobs started in bunches 5 s apart. A limit on pinning alone made nothing sooner. A limit on the whole submission did.
These are the seconds until the nth job was accepted, one run each, with all three coordinators on two cores of a busy machine:

| Night | At a time | 1st | 10th | 30th | 80th |
|---|---|---|---|---|---|
| Private, with 12,000 footers | All | 7.6 | 14.3 | 17.3 | 19.9 |
| | **Six** | 2.3 | 5.6 | 12.3 | 20.5 |
| Shared, and warm | All | 1.1 | 2.1 | 3.0 | 5.5 |
| | Three (2cbdf56a) | 1.2 | 2.2 | 3.9 | 8.2 |

Three slowed the shared night's later jobs, so it is three for each core. The shared night was not timed with six.

## Workers fetch the footers

On 220 machines totals took 4.6 s to be accepted: 2.1 s to list 14,960 files, and 1.7 s to read 2,048 footers. Reads were half of a leader's samples under private tables.
Workers now fetch footers, 16 to a request and from a table's end, while the leader reads any at the front that nobody has been asked for (`FetchedFooters`, `WorkerFooters`).
They send bytes, which the leader parses as before, so a pinned table is the same whoever read it. A footer that does not come is read by the leader, which so meets every failure itself.

| Twenty tables of 1,000 files at once, on a cold leader | The leader's CPU, s | First accepted, s | Last, s |
|---|--:|--:|--:|
| The leader reads all | 57 | 19.1 | 27.2 |
| Three workers help | 32, 40 | 8.4, 14.2 | 21.4, 29.0 |

The leader, the workers and MinIO shared four cores of a busy machine, so only the CPU says anything. Waiting a fixed second for each answer had the leader read many footers twice.
Handing fetched footers to the cache was not tried, since a full one may turn new entries away.

On 220 machines, at e3b1aead, totals was accepted after 1.1 s. About 2 s of that gain are the benchmark's router's, which no longer makes a whole listing for each page.
A night of private tables still took 4 to 19 s to be accepted there, with about 5,000 more calls by the leader than a shared one.

Submissions also waited for turns whose holders were only waiting for a full store: one night's took 21 s to be accepted. A turn now lapses after 50 ms in which the leader's cores were half idle.

## Fewer bytes

The store's 166 GB hardly depend on anything that we tried. A scan fetches only its columns' chunks, and gaps of up to 64 KiB between them.
So we looked at the peers' bytes. A job on n workers keeps one row in n where it is, and 80 jobs on 48 workers could each have very few (`Crowd`).

The rules were raced in the model of a pool, with `predict` patched to two-core workers of two slots and arrivals over 8 s. It moves 149 GB
with the old crews, about what the real pool did. It has no disks, memory limit or combining. Figures are medians of three or five seeds.

| A job's crew is | Makespan, s | Moved, GB |
|---|---|---|
| As it was | 57.3 | 149 |
| 3, 2, 1.2 and 0.6 times its part of the pool (533aaa23) | 54.3, 53.7, 53.1, 52.8 | 120, 114, 105, 93 |
| 1.2 times, but short jobs as they were | 54.3 | 117 |
| 0.7 times, up to eight workers | 52.9 | 101 |
| That, with idle slots lent to the first job and not to a wide one | 53.9 | 115 |
| 0.75 times, up to eight (d3a27544) | 53.1 | 105 |
| That, with a team's fair share for an owed job | 54.5 | 123 |
| **Its part, if two workers can finish and hold it (kept)** | 54.6 | 120 |
| As it was, on the code of that last row | 58.0 | 155 |

The model's favourite lost on real machines. Each row is one run, with every answer right, on a leader that had not seen the files.
The second has other changes of the same hour.

| Crews | Workers | Night, s | CPU, s | From peers, GB | Idle start, s |
|---|---|---|---|---|---|
| As they were | 36 | 85.1 | 4,260 | 125 | 10 |
| Up to eight workers | 44 | 77.3 | 3,860 | 103 | 17 |

For the second's last 25 s the pool was about half idle, and stages of one slot-second took 20 s. We think that the six largest jobs had left
runs of up to 12 GB on a few workers' disks, as [narrow crews did before](losses.md#the-stall-was-a-few-full-links). So those jobs are no longer confined.

The kept rule is little tested outside the model. On one overloaded machine, 16 workers with a third of the jobs moved 3.5 GB with it and 3.8
without. They took 43 s against 34, while the machine's load swung up to 166, so the times show nothing.
The shared night moved the same bytes either way.

It has two costs. In the model's burst on eight workers, the slowest small jobs take 4.8 times as long as alone, against 2.7. And a team with one
middling job can end up to a minute later than its share would have it.

533aaa23 also let a wide task cover eight times as many splits, so that a narrow crew could combine more. The one month's scan that we compared, on 16 workers, wrote
0.6 GB either way, and it was dropped.

## The late start on 220 machines

Jobs were accepted after up to 19 s, and the shared night's largest scan began at 6.9 s. We suspected the number of files, but a table has under a thousand. The main cause was [the router](one-driver.md#the-router),
which sent several listings of each submission to all 22 stores. With that mended, the shared night's jobs were accepted as fast as they came, and that scan began at 2.2 s.
The private night's 80 jobs, which come over 4 s, were accepted within 8 s, and it took 65.5 s against 87.7. Those are single runs on other machines, with other changes between them.

The footers are what is left, and they grow with the files up to 2,048 a table. The night's bytes from the store are those of 30 workers in proportion, within 1%.

**A leader that has just been elected is far slower.** In a later run the private night followed a failover. Its first task began after about 10 s, most jobs' after 20 to 35 s, and it took 121 s.
That leader used 141 s of CPU against 69. Its code, its footers and its router's listings were all cold, and it had no profiler, so the cause is not known.
