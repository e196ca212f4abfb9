# Making a loss short

## The problem

A five-hour job on 600 workers loses about 30 of them. The work destroyed is a few percent. The question
was whether fast recomputation is enough, or runs must be copied.

## The contest

The rivals are at `0d189e6`, and [placement.md](placement.md#the-rivals-on-separate-machines) has the method. `dfa9b28`
removed the buddy, and `39701a6` the switches for copying nothing or everything.

- **Recompute only.** Notice in seconds, keep the consumers' work, and spread repairs thin.
- **Early pull with a buddy.** Each home pulls its buckets of every run, and an eighth of the crew pull those
  that the home made itself. After a loss nothing is remade: each consumer runs where its buckets are. The leader
  tracks no buckets, and remakes the runs only if a consumer lacks some even there.
- **Copy by expected cost.** The estimate includes the stall, as far as no other job would fill it.
- **Copy everything.**

Simulated makespan over the packed time, clean and with losses, and the clean traffic for each byte written:

| | Five-hour job, 1% an hour, 3 seeds | A tenth of the night, 10% an hour, 5 seeds | The same at 50 MB/s |
|---|---|---|---|
| Recompute only | 1.009, 1.150, 0.75 | 1.004, 1.067, 0.97 | 1.008, 1.069, 0.97 |
| Buddy | 1.042, 1.509, 1.13 | 1.003, 1.073, 1.26 | 1.005, 1.063, 1.27 |
| By expected cost (kept) | 1.009, 1.010, 1.97 | 1.003, 1.017, 1.06 | 1.013, 1.045, 1.06 |
| Everything | 1.009, 1.010, 1.75 | 1.004, 1.007, 1.94 | 1.016, 1.027, 1.94 |

On eight separate machines, of which three were wiped and replaced:

| | Clean, s | With losses, s | Redone, slot-s | Network, GB | Disk writes, GB | Workers' CPU, s |
|---|---|---|---|---|---|---|
| Recompute only | 27.3 (27.1 to 28.1) | 33.6 (32.6 to 33.7) | 29 | 20.8 | 12.4 | 258 |
| Buddy | 36.1 (35.1 to 36.3) | 42.5 (38.9 to 51.9) | 31 | 32.8 | 30.6 | 298 |
| Everything | 40.3 (39.3 to 41.0) | 51.1 (46.5 to 51.3) | 11 | 39.0 | 34.5 | 325 |

The last three columns are of the clean night. Expected cost copies nothing in a night so short, so it is the
first row. The three runs of over 50 s overran their timetable and met a restart of the coordinators. Without them both
rivals are still slower when clean than recomputing is with its losses.

- We expected recomputing to cost the five-hour job 3%. A loss in stage k takes runs of all k stages, each level of the
  cascade is a one-minute split that cannot start before the last has ended, and meanwhile the pool has nothing else to do.
- We expected the buddy to be nearly free. On a shared pool most pulled bytes move again, since a consumer seldom runs
  at its home. After a loss it must run there, so no idle slot can help, and the five-hour job's tails cost more than
  its cascades had. Nor does it save the stage in progress, which is most of what a short night loses.
- Ours neither serves pulled buckets to other workers nor restores the second copy. Both would shorten its tails, and
  both need the leader to know who has which buckets. Neither would mend its clean night.
- Copying everything beats expected cost in the simulated night, where disks are free and losses ten times the target. On
  real machines it costs half as much again.

A rack still costs a little, because a few runs have both copies in it. The scheduler does not know racks.

## The short night

Nothing is copied there, so three late losses cost their recomputation and the lost slots. The model says
1.18 times the packed time against 1.04, with 7% of slot time redone. One real night with three losses
redid 17 of 387 slot-seconds. The rest of the cost was [the replacements' cold start](cold-workers.md).

## A night of two minutes

Five losses and a leader's death on 32 workers first cost 1.03 times the clean night (114.9 s against 111.1, medians of three,
`0dbf3ab`). That flattered us. Those workers shared four machines, whose network left half of the slots idle, and repairs ran in
the gaps. On 32 machines the same drill cost 1.20 (157.2 s against 130.8, `db72c5e`). Only 170 of 5,400
slot-seconds were redone, and the workers' CPU time grew by 7%. Idle slot time grew by 1,500 s, so most of the cost was a stall, as
it was in the five-hour job. One death with no replacement cost about 4%, on another pool.

## The stall was a few full links

We suspected the cascades, the new leader's wait, and cold replacements. To see, we logged every task's hand-out, start
and end in the leader. The pool was ten one-core workers on one machine, each in a network namespace with a link of
1 Gbit/s, with TLS. It ran two rounds of the drill at scale 2.5, lost three workers and the leader, and was idle for 30% of its
slot time, as the 32 machines had been. Other work kept the machine's other cores busy.

- Most repairs took under a second, and the failover about two. Neither was the stall.
- The last third of the night was only fetches. The largest jobs had scanned side by side, and their
  consumers then waited 1 to 2.5 s each for input, with a third of the slots in use.
- A stage is read no faster than its fullest holder can send. In the clean night's last jobs that holder had 21% of a stage's
  bytes, on average; 10% would be even. With losses it had 24 to 34%, and some stages lay wholly on one worker.
- Narrow crews allow that. An ordinary job scanned on its part of the pool, which was one or two workers and whichever
  others had a slot free. When such jobs were the last ones left, all ten read from those few.
- Why losses make it worse is only partly known. A replacement holds nothing, so its link serves nobody. We first blamed the
  new leader, which owes no team anything and so would give narrower crews, and the message of `de7a922` says so. That was
  wrong: the traces show the same late scans in the ordinary tier in clean nights too.

Runs are packed to the bit, so compression had little to offer. Three rules were tried. Each figure is one night, and
the nights with losses mostly took turns on one pool:

| Rule | Clean, s | With losses, s | The fullest holder's share, with losses |
|---|---|---|---|
| As it was | 70.6 | 79.9, 80.2, 77.0 | 34%, 29%, 24% |
| Consumers before scans, to keep the links busy earlier | 68.0 | | |
| That, and a stalled worker fetches for more stages at once | 68.2 | | |
| **An ordinary job's crew is 16 times its part (kept)** | 64.5 | 72.6, 72.1, 75.4 | Not taken, 19%, 17% |
| That, and more stages at once | | 76.0, 70.3 | |
| All three | 60.5 | 70.0 | |

The first two rules are `061ecac`, removed by `814010b`. Together with wide crews they may be worth a few percent more, but
that is one pair of nights on a warmer pool, and they let any job's consumers pass a team that is owed time. On loopback their one
night with losses was also the slowest: 19.3 s, against 17.9 with wide crews alone and 17.8 before.

The factor of 16 was the only one tried. It partly undoes [the narrower crews](placement.md#crews-or-every-job-on-all-workers),
which had tied on 105 machines, in clean nights only. The simulated full night is as long as before (1.006 times the packed time, 20
seeds). Its half-way forecast is worse than at `a0dd053`, 3.5% off against 0.4%, and 23% in one seed. We did not find which change did that.

### Back on 32 machines

On `de7a922`, and another set of machines, clean nights took 134.8, 128.7 and 134.3 s, and those with losses 148.9, 151.9 and
142.3 s, in turn. That is 1.11, against a goal of 1.10. Other changes came with the wider crews, and the clean night is no faster
than before, so this does not show how much of the gain is theirs.

What is left is in the last third of the night, when no scan remains to fill a gap. A loss there takes 1.5 to 1.8 GB of runs. They are
remade on 31 workers in 2.5 to 5.6 s, and for about as long again only 6 to 30 of the 64 slots are in use, where a clean night has 30 to 50.
Pricing that stall into the choice of runs to copy is the next thing to try, though copies would use the same full links.

Small jobs' slowdown on this pool was 6.2 and 5.1 at the 95th percentile; a third night had not ended when the machines were given up.
The 9.4 in [sharing.md](sharing.md) was on eight larger machines, so the two cannot be compared. We did not look for its cause here.

## Do shared exchanges make losses dearer?

Three of eight workers wiped had redone 36 to 45 slot-seconds, where [the baseline](baseline.md) redid 22 to 28. We suspected that one lost piece of a
shared exchange brings much more down with it. The counts of splits say that it does not.

| Night | Workers lost | The month's scan, splits redone | Its gather | Slot time recomputed, of the useful |
|---|--:|--:|--:|--:|
| 8 workers on four shared cores, scale 0.5 | 38% | 12 of 40 | 5 of 19 | 4.7% |
| 30 machines, e3b1aead | 6.7% | 18 of 236 | None | 1.5% |
| 220 machines, e3b1aead | 5.0% | 83 of 1,727 | 23 of 509 | 1.2% |

Each is one run. What is redone is what the lost workers held, and the baseline's figure is 6 to 9% of its useful time. Seconds could not be compared, as sixteen slots shared four cores.
Shared stages are most of it, since they live until their last reader ends. Copying a gather would cost about as much as making it, so nothing was changed.

Both builds then ran the night at scale 1 on eight workers of 0.42 cores each, on a loaded machine. Three were wiped and replaced, at 50, 70 and 85% of that build's clean night:

| | Clean, s | With losses, s | Redone, slot-s | Of the useful |
|---|--:|--:|--:|--:|
| 62225b15 | 46 | 66, 56 | 47, 48 | 13%, 17% |
| 0.4.0, before [replacements were held back](cold-replacements.md) | 33 | 70, 57 | 21, 27 | 6%, 9% |

So half as much is redone, though partly because the same fractions of a shorter night strike earlier. The nights with losses were no shorter: cold replacements took full shares of the month's gather, and ended it late.
On 220 and 450 machines 1.7% and 1.2% was redone, for 5% of the workers. There too the replacements cost more than the repair, so no more is copied than before.

## Blame

[Telling a crash from a kill](crash-or-kill.md) has that decision.

## A slow store under steady loss

Four workers read a night from a store of 40 Mbit/s, which needs 365 s, while one was wiped every 40 s. After 700 s, 7 of 80 jobs were unfinished, and the store had sent everything nearly twice.
A task lends its slot while it waits for the store, so each loss seemed to cost a second or two, and nothing was copied.

Runs are now priced by those waits too. The same night then had 2 jobs unfinished at 700 s, and the store had sent as much. Each is one run on a loaded machine.

The cause lay elsewhere. By then a loss took under a second of needed runs with it, so we suspected the reads ahead for queued tasks, and duplicates. Neither mattered.
A trace of every scan's task showed 146 cancelled after they had begun, and only 43 begun ones lost with their workers. [They had been taken for endless](bugs/stalled-tasks-taken-for-endless.md).

The runs are `night+private:thin-store=120@0s,wipe@15s/15s` at scale 0.12, on four workers. The night needs 1.7 GB, so its floor is 113 s. The machine was loaded, and every answer was right.

| | Seconds | From the store, GB |
|---|--:|--:|
| f3e4be71 | 206.5, 197.7 | 2.6, 2.5 |
| With nothing read ahead for queued tasks | 191.2 | 2.5 |
| **A stall restarts the clock of an endless task** | 143.6 | 1.8 |

At 40 Mbit/s, with a wipe every 40 s, the night took 791 s and read 3.5 GB before, and 464 s and 2.0 GB after. Its floor is 340 s. What is still read twice is probably what the wiped workers' tasks had fetched.
