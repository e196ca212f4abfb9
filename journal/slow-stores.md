# Slow stores, and S3 as it really is

All figures are of single runs on a busy 32-core machine, on loopback.

## Every limit was a fixed time

A leader had 6 s for a testimony, though its first takes five calls or more. A request to the leader had 10 s, a call to
the store 5 s, and a process allowed itself one read at a time once reads took 2 s. So a store that was merely slow got
no leader, or no commit.

| Limit | Now |
|---|---|
| A leader's wait | 6 s, plus a multiple of the last listing's time. For writes it also doubles, up to 48 s, with each term that it ends |
| A request's wait for the witness | None. A lost store ends the term, and so the request |
| A call's silence | Doubles for that kind of call, and for that object, each time that it runs out |
| Reads in flight | Judged by the time beyond what the narrowest window takes |
| A client's 60 s | Begin again while the silent coordinator says that it leads |

Raising the fixed limits would have slowed the escape from a dead connection, and only moved the cliff. Doubling
the leader's wait for reads too was written and taken out: a coordinator that is truly cut off would hold the
lead for longer each time.

With 8 s added to each call to MinIO, more than any first wait, two terms ended and the third leader stayed. `SELECT 1`
then succeeded in 214 s.

## MinIO's lock

MinIO's `putObject` takes a key's lock before it reads a conditional write's body. A proxy passed on the headers of
a leader's write and held the rest, and the leader was frozen.

| Option | Next job, s | `SELECT 1` with 0 and 50 ms a call, s (medians of 25) |
|---|---|---|
| One conditional write (55aba27) | 30.6 | 0.21, 0.57 |
| **The content, then an empty conditional write that names it** | 3.1, 3.4 | 0.31, 0.89 |
| Skip a locked number once a lease has run out | Not built: the witness would rest on clocks | |
| Both writes at once, with a successor voiding a claim that has no content | Not built. It would win the time back, but a testimony could then be half there | |

The first try still stalled: over plain HTTP the SDK signs a body in chunks, and an empty one has a last chunk.

## Listing

After each page the rest of its range is cut at the characters in which keys have been seen to differ. Listing by
folder would not help a flat table. With 450,000 keys in memory and 150 ms a page, one page at a time is 450 calls, or 67.5 s by
arithmetic.

| Keys | Calls | Seconds |
|---|---|---|
| Numbered | 945 | 7.7 |
| Random | 528 | 7.4 |
| 300 a day | 600 | 4.7 |
| 7,000 a folder | 1,023 | 7.1 |

A table of 12,000 files on MinIO took 21 calls, and gave the right sum.

## Checksums

CRC32 would be cheaper than `Content-MD5`. But S3 has refused a part's checksum whose kind the upload did not
announce, and an announced kind must be repeated for each part at the completion
([arrow-rs#6793](https://github.com/apache/arrow-rs/issues/6793)), which would change the log. MD5 needs neither.

## A leader with no workers

It cannot tell a pool that is down from being cut off, so it handed over every 11 s. Backing off would still
change leaders for nothing. Every worker keeps a link to every coordinator, so it now asks the others how many they have.

## One slow server among many

On 220 machines, 362 last tasks of scans stood over 5 s outside their slots, and one took 43 s for 0.1 s of work. Two queues were shared by all jobs.

- **A worker's window of calls.** Reads of 1 to 5 s kept their places and narrowed the window, and every other stage queued behind them. Stages that have had
  such a read now share a second window. A window for each stage was not built: it would multiply the least load of a large pool on a store that is slow for all.
- **Its slots.** A waiting task lent its slot only to a brief one, and the leader sent more of the same job, which waited too. A task now says that it is
  stalled, and the leader sends a stand-in from another stage (`StoreStalls`). The stalled tasks keep all the places that they had, so a distant store is read as widely as before.

Ten jobs each scanned a table of 50 to 60 MB, on two workers of two slots, on a quiet machine. A proxy gave each table 20 MB/s, and then the first job's 2 MB/s. Every answer was right.
These are the seconds until jobs ended, in three runs, with builds that had no start-up caches.

| | The other nine's median, clean | With the slow table | Their last, clean | With the slow table | The slow job |
|---|---|---|---|---|---|
| 0.5.0 | 11.0, 10.9, 12.5 | 16.0, 14.8, 15.4 | 18.1, 16.5, 19.3 | 21.9, 23.2, 22.0 | 25.8, 27.8, 27.9 |
| The second window (`-Ddaybreak.standIns=false`) | 14.1, 11.3, 12.1 | 14.6, 15.5, 14.8 | 20.5, 16.6, 18.6 | 22.0, 20.6, 20.8 | 26.7, 31.0, 31.0 |
| **And stand-ins** | 12.0, 12.1, 10.5 | 10.9, 12.2, 13.1 | 16.0, 15.3, 13.4 | 16.2, 17.2, 19.8 | 31.1, 29.4, 28.6 |

So the slots mattered more than the window. The slow job itself ends about 6% later. Its table was read for 53 to 60 MB before, and 60 to 67 now, of 48. Reads that are
broken off or duplicated are the likely cause, and were not traced. A job whose own files lie on both slow and quick servers is not helped: stalls are known by stage, not by file.

## Stand-ins on a pool that is merely full

On 30 real machines, stand-ins made the private night worse. A busy core or a full link stalls reads too, so most stages were held up in turn, each got scans as stand-ins,
and those stalled and were cancelled. With two slots, 47 slot-seconds were discarded against 2 on 0.5.0, and jobs left their crews. With five workers on one link, the store sent 108 GB for 86.
A stand-in now goes only to a core that no other task is using, and within a confined job's crew. While over three stages, and over a tenth of the jobs, have stalled within a second, it is no scan.

The test of ten tables was run again with reads of 60 MB/s, then 6 for the first table, and 3 s of CPU for each job. The machine was loaded, so only the ratios mean much. Every answer was the same.

| Seconds | The other nine's median, clean | With the slow table | Their last, clean | With the slow table |
|---|---|---|---|---|
| 0.5.0 | 9.3, 9.3, 8.6 | 12.3, 11.6, 11.7 | 13.9, 13.9, 13.4 | 17.6, 16.9, 17.3 |
| Counting the stages that had stalled within 10 s (f32979c1) | 8.4, 8.4, 7.2, 7.5 | 12.6, 13.9, 8.8, 9.5 | 11.8, 12.6, 9.8, 10.5 | 16.8, 15.6, 12.4, 12.7 |
| **Within 1 s** | 7.8, 7.5, 6.8 | 7.6, 6.7, 8.3 | 10.8, 9.8, 9.7 | 13.0, 10.0, 10.3 |

Healthy tables stall now and then as well, so a memory of 10 s turned the rule off.

## One slow server that every table lies on

On 30 real machines 45fd89dd took 196.8 s over the private night, and 0.5.0 93.0. We first blamed the build alone. But the host was taking 2.4 of one store's four cores in that turn, and left it 0.9 against about 2.
Without that, the same builds took 88.3 and 99.8 s. The rest was ours: that store sent 39 GB where 29 were needed, and refused about 70,000 reads.

Such a night lasts as long as the slow server takes over its bytes, whatever the workers do. So only two things count: to ask for each byte once, and to let urgent jobs go first. Every remedy for a slow *read* worked against both.

| What asked again, or out of turn | Now |
|---|---|
| Stand-ins probed every stage, and were cancelled with what they had read | None is cancelled. A scan earns one for each split that it does, and the pool has few untried or stalled ones |
| Queued scans were stolen after their input had been asked for | Not those of a stage that stalls |
| A refused read's pause halved whenever any server answered | Only when a repeat is served. It grows to 1.6 s, or 0.4 s for urgent jobs |
| One read in twenty could be broken off, which was half of the slow server's | After a break that did not help, the next waits for 500 reads |
| A timeout's longer limit was undone by the next quick server | It stays while any call is slow |
| Stalled scans got duplicates, unless four workers or more were late | None once a tenth of the workers, and two, are stalled |

5033a68e has the first three, and bb3f353d all six. [Each by itself](#what-each-change-gains) is below.

`bench/drive local` ran `night+private:thin-store=80@0s` on four workers and ten stores, at scale 0.03 each. The first store sends 10 MB/s, and 594 MiB in a clean night, so the floor is 62 s.
The machine was loaded, so the bytes mean more than the times. Each figure is one run, and every answer was right.

| | That store sent, MiB | Night, s | Small jobs' p95, s |
|---|--:|--:|--:|
| 0.5.0 | 861 | 95.6 | 53 |
| 45fd89dd | 941 | 106.0 | 64 |
| 5033a68e | 1,127 | 126.4 | 96 |
| **bb3f353d** | 660; 702 on cold nodes | 73.3; 94.4 | 54; 61 |

So the first three alone made it worse here, where the store queues and never refuses. On 30 machines, with one of three stores capped at 200 MB/s and so refusing, 5033a68e took 169.6 s and 0.5.0 172.4, against a floor of 143.
Their median jobs took 52 and 62 s. The last 20 s of both were the last jobs' later stages, with the store idle.

A store that is stopped for nine tenths of each second (`slow-store`), but has time to spare, cost 45fd89dd 34.2 s against 32.1.

Small jobs still wait in the slow server's queue behind large ones, unless it refuses. A worker could hold back its other reads while an urgent one is slow. That was not built, since on a large pool the other workers would fill the queue.

## Turns at a full server

On 600 workers and 60 stores, b9d0080f took 331 s over the private night. The host left one store about one core. It was sent 343,000 reads where the median store had 22,000, and used about 270 s of CPU where its bytes need about 125.
The others had nearly ended by 100 s. It served every job alike, so all the large scans ended between 220 and 260 s. Their runs had gone to disk by then, and 70 s of joins followed with the stores idle.

No worker can mend that alone: the refusals that are bearable do not grow with the pool, and only the leader knows which job is first. It already hears of each stalled task.
The first 64 by rank now keep pauses of up to 0.4 s. It tells the others to yield, and their pauses may grow to 25.6 s, as may those of reads that no task awaits yet. Yielding time does not count towards giving up.
A pause still shrinks whenever a repeat is served, so those that yield use whatever is left.

| Option | Why not |
|---|---|
| Longer pauses for all, by the pool's size | The scans would still end together, and the last would sleep on when the store was free. Not built |
| Shorter pauses for urgent jobs only (5033a68e) | It ran on 600, and small jobs' p95 was 250 s |

With eight local workers and one thin store that took four requests at once, the night took 93.8 s with turns and 113.7 without. Those are single runs on a loaded machine, with right answers.

`scripts/full-server` runs 600 workers' real repeats against a model of that server: one core, 96 places, 7.4 ms for a read and 0.45 or 0.9 ms for a refusal. 1,500 tasks of twenty jobs wait for three reads each, so the floor is 33 s.
The leader's rule is modelled, and no task comes later. Each figure is one run, on a loaded machine.

| Pauses of those that yield | With refusals of 0.45 ms: the first job, the middle one and all, s | Of 0.9 ms |
|---|---|---|
| Nobody yields | Not done after 150 | Not done after 150 |
| Double, up to 12.8 s (26daf596) | 14, 39, 46 | 32, 54, 61 |
| That, with 16 turns | 16, 44, 48 | |
| **Times four, up to 25.6 s** | 10, 29, 41 | 19, 39, 50 |
| Times eight, up to 12.8 s | 10, 33, 40 | 19, 42, 49 |
| Times eight, up to 25.6 s | 11, 28, 40 | 15, 36, 47 |

Times eight was left, since four refusals by a server that is full only for a moment would then hold a slot for 25 s. The model has no such servers. In perfect order the first job would end after 2 s: the first seconds go on backing off.

That store also closed the connections of uploads that it turned away. Each failed its task and paused its job, so last stages of a second took up to 83 s. A data file is now sent again, up to eight times.

After the scans, stages of 50 to 70 s waited 20 to 40 s for their last tenth, mostly on two machines that the host had slowed. A task is now late sooner by its worker's slowness.
In the contest `grey` the long nights' medians fell by 0 to 3%, which is within their ranges, and the short ones did not change.

## One pause for a worker

On 220 workers a slow store still got 5.5 times the reads that it owed. The model had missed that, since no task came later. Now 3,000 tasks come, each as soon as another has ended, and the leader answers as late as the real one.
Each stage on each worker began at a pause of 10 ms, and was refused about ten times before it paused for seconds. Most stages then ended, and what they had learned was lost.

These are runs of `scripts/full-server`, with refusals of 0.9 ms, 9,000 reads and a floor of 67 s. Each figure is one run, on a loaded machine.

| The pause | 600 workers, 1,500 tasks at once: the first job, the middle one and all, s | Refusals | 220 workers, 500 at once | Refusals |
|---|---|--:|---|--:|
| Each stage has its own | 26, 103, 110; 37, 109, 116 | 41,000; 48,100 | 17, 79, 102; 17, 82, 103 | 35,800; 37,400 |
| That, with 16 turns | 39, 111, 114 | 29,000 | 25, 94, 106 | 25,000 |
| That begins at its worker's last | 25, 94, 103 | 33,900 | 14, 70, 95 | 28,400 |
| One for the worker: ×4 when a repeat is refused, and ÷4 when one is served | 21, 88, 95 | 29,000 | 17, 64, 88 | 22,600 |
| ×4 and ÷2 | 19, 85, 93 | 25,900 | 12, 59, 85 | 17,700 |
| ×4 and ÷1.4 | 20, 83, 91 | 23,700 | 10, 58, 82 | 15,300 |
| ×4 and ÷2, with 32 turns | 23, 86, 90 | 21,000 | 15, 65, 84 | 14,500 |
| ×4 and ÷2, and the leader answers a task's first report | 16, 81, 90 | 23,300 | 12, 58, 83 | 16,300 |
| ×4 and ÷2, and first refusals lengthen it too | 15, 80, 87 | 20,000 | 12, 57, 83 | 16,000 |
| **×4 and ÷2, but ×2 and ÷4 for eager repeats, as before** | 21, 86, 94 | 28,000 | 13, 65, 87 | 21,200 |

So refusals fall by a third or more, and the time beyond the floor by two fifths. We had nearly kept ×4 and ÷2 for all. But it runs to its limit once a third of the repeats are refused, whatever the cause.

| Other servers; all tasks, s | Floor | Before | ×4 and ÷2 | **Kept** |
|---|--:|--:|--:|--:|
| The same, with 30 workers | 67 | 84 | 76 | 82 |
| One that takes four calls at once, with eight workers | 67 | 90 | 93 | 88 |
| One that refuses half of all calls at random, with four workers | 11 | 13 | 102 | 12 |

Counting first refusals would do the same at a store that refuses one call in a hundred. Fewer turns delay the first job, and the leader's sooner answer gains little for a further rule. The rivals were settings, and have no commit.

## What each change gains

Each row leaves one change out, by the switches of a20b01ba. The run is `night+private:thin-store=80@0s` on four workers and ten stores, at scale 0.02 each, twice on one cluster.
The machine was loaded, so the bytes mean more than the times. The floor is about 40 s, and every answer was right.

| Without | The thin store sent, MiB | Night, s | Small jobs' p95, s | Median job, s |
|---|---|---|---|---|
| **Nothing** | 404, 399 | 48.9, 45.3 | 36, 30 | 25, 18 |
| Scans earning their stand-ins | 409, 421 | 49.9, 49.4 | 40, 33 | 24, 22 |
| Leaving a stalled stage's queued scans | 402, 399 | 50.1, 45.7 | 33, 36 | 21, 21 |
| The wait after a break that did not help | 467, 472 | 58.1, 53.7 | 41, 38 | 27, 25 |
| Keeping a longer timeout | 416, 418 | 53.9, 48.0 | 34, 35 | 25, 20 |
| Sparing stalled scans their duplicates | 488, 468 | 56.7, 51.0 | 33, 34 | 22, 20 |
| **Nothing, where that store takes four calls at once** | 381, 386 | 48.7, 44.1 | 45, 39 | 25, 24 |
| Pauses that shrink only when a repeat is served | 404, 385 | 48.0, 43.4 | 42, 40 | 23, 20 |
| Turns | 381, 418 | 45.9, 45.6 | 40, 41 | 33, 35 |

So the breaks and the duplicates each save a sixth of that store's bytes, and the timeout and the stand-ins 3 to 4%. The queued scans and the pauses show no gain here, though the pauses spare 6% of all calls.
Turns end the median job 28% sooner, and not the night. The first of those rows does not bring back the cancelling of stand-ins, whose code is gone.

## Only its readers wait

`night+apart` keeps each team's tables on one of ten stores, of 100 MB/s each. Four workers ran it at scale 0.1, with links of 25 MB/s, twice on one cluster and each time after a clean run.
The machine was loaded, and every answer was right. The figures are the median job's and the last one's seconds.

| The first store sends | Build | Its jobs | The other stores' jobs | Those, in the clean run before |
|---|---|---|---|---|
| A tenth as fast | 0.5.0 | 8.3, 20.5; 6.6, 17.6 | 8.9, 23.9; 7.9, 21.6 | 7.2, 22.5; 7.4, 21.7 |
| | 75feebe6 | 6.6, 17.5; 7.9, 18.0 | 8.1, 22.2; 8.6, 23.1 | 11.0, 24.9; 6.9, 21.3 |
| A fiftieth | 0.5.0 | 58.5, 97.8; 42.6, 101.6 | 6.2, 20.3; 7.5, 22.5 | 7.5, 21.8; 8.0, 22.3 |
| | 75feebe6 | 46.1, 66.3; 29.0, 48.2 | 8.0, 28.0; 8.2, 20.9 | 9.3, 22.9; 9.9, 25.4 |

At a tenth, that store was still quick enough to delay nobody, so we went on. At a fiftieth its own jobs took four to six times as long, and the others' times stayed within what clean runs differ by, but for one last job of 28 s.
The release spares the others here too, as the workers' links bound this night more than their slots. It takes nearly twice as long over the slow jobs. `StoreTroubleTest` holds one table's reads, and has other jobs end meanwhile.

It was run again on a quiet machine, once stalled tasks were [no longer taken for endless](bugs/stalled-tasks-taken-for-endless.md), since that rule might have been what spared the others. The scale was 0.06, and the builds took three turns.
Every answer was right. Each cluster's first night was the clean one, and so was cold. The host disturbed the first turn of f3e4be71.

| The first store sends | Build | Its jobs: median; last, s | The other stores' jobs: median; last, s |
|---|---|---|---|
| At full speed | f3e4be71 | 8.4, 6.3, 5.4; 12.9, 11.3, 9.2 | 8.9, 5.9, 6.1; 17.2, 13.7, 13.7 |
| | 09bb7faa | 4.8, 3.4, 4.6; 9.3, 9.4, 9.8 | 6.2, 5.9, 5.4; 13.8, 14.5, 14.2 |
| A tenth as fast | f3e4be71 | 2.9, 2.3, 2.5; 7.9, 9.8, 9.3 | 3.8, 3.3, 3.7; 11.6, 14.5, 14.5 |
| | 09bb7faa | 2.9, 2.6, 2.7; 9.0, 8.7, 8.8 | 3.5, 4.1, 3.2; 12.0, 12.0, 11.6 |
| A fiftieth | f3e4be71 | 19.2, 19.9, 18.4; 28.7, 30.9, 28.8 | 4.2, 4.1, 3.7; 13.3, 11.4, 12.9 |
| | 09bb7faa | 14.9, 15.0, 14.8; 28.3, 28.5, 30.0 | 3.6, 3.5, 3.9; 11.4, 12.4, 12.9 |

A tenth again delays nobody, not even that store's readers. At a fiftieth their median is five times as long, and the other jobs' is unchanged.

## Pins

On 600 workers half of the jobs had not begun after 16 s, and the leader read 12,800 footers itself. Workers fetch them 16 at a time, so one slow store in 60 made a quarter of the answers late.
The leader dropped those, and read their files in order, 48 ahead. So it waited for the slow store's files one after another. It now reads only what it reaches before the late answer comes.

One process pinned the private night's tables, with as many files as 60 stores have, through 600 made-up workers. One file in 60 took 1 to 3 s. Each figure is one run, on a loaded machine.

| | The leader's own reads | Until half of the jobs were pinned, s | 90% | All |
|---|--:|--:|--:|--:|
| The real night, until their first tasks | 12,842 | 16 | 33 | |
| No slow store | 0 | 3.5 | 4.6 | 5.1 |
| Late answers are dropped | 12,522 | 17.7 | 39.5 | 83.7 |
| **They are used** (1a2fbc5c) | 2,269 | 5.2 | 6.8 | 7.4 |

Pins still take no turn at a full store: they go first. A night has about 900 footers on one store, most of them wanted before any scan begins, and a job that is not pinned cannot even be ranked. Making them yield was not built.
