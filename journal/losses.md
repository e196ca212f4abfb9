# Making a loss short

## The problem

A five-hour job on 600 workers loses about 30 of them. The work destroyed is a few percent. The question
was whether fast recomputation is enough, or runs must be copied.

## The contest

`scripts/simulate contest losses 3`; docs/scheduling.md has the table.

- **Recompute only.** We expected about 3%, from noticing in seconds, keeping consumers' work and
  spreading repairs thin. It was 20% (12 to 51). A loss in stage k takes runs of all k stages, each level
  of the cascade is a one-minute split that cannot start before the last has ended, and meanwhile the
  whole pool has nothing else to do. On the full night, where other jobs fill those stalls, it was not
  measured separately.
- **Copy by expected cost.** 0.0% (0.0 to 0.9), and 1.2% with a rack. The estimate includes the stall, as
  far as no other job would fill it. It copies every run of this job, and adds about a quarter to the full
  night's traffic. Kept.
- **Copy everything.** The same as the last for this job, so its own row was not run to the end. It would
  double the traffic of a 15-second night to save under 10% of it, and only when workers die.
- **Early pull with a buddy** was not built. Early pull alone lost on a shared pool (placement.md), and
  pulled buckets cannot stop a cascade unless the leader tracks them by bucket, which is producers times
  consumers.

A rack still costs 1.2% because a few runs have both copies in it. The scheduler does not know racks.

## The short night

Nothing is copied there, so three late losses cost their recomputation and the lost slots. The model says
1.18 times the packed time against 1.04, with 7% of slot time redone. One real night with three losses
redid 17 of 387 slot-seconds. Finishing jobs one after another keeps that low, since a finished job has
nothing at risk.

## Blame

[Telling a crash from a kill](crash-or-kill.md) has that decision.
