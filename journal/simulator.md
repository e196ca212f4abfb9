# The fault simulator

## The problem

The promises must hold for any order of crashes, pauses and cuts. Real processes try a few hundred
orders in an hour, and cannot replay one.

## Choices

- **Two simulators, not one.** The worker's real control logic asks each holder for its runs. On 600
  workers that is 600 events for each of millions of tasks. So the fault simulator runs everything real
  on at most 7 workers, and the model of a pool runs only the scheduler, on up to 10,000.
- **Raft is modelled, the witness is real.** Ratis owns its threads and timers. What the leader relies
  on is small: one log, growing terms, and that a deposed leader may not know it. The witness's code
  needs only an object store, so it runs as it is.
- **Data that shows a miscount.** A job is linear operators on 16 sums. The answer does not depend on
  how the work is cut, and any split counted twice or not at all changes it. The stager cuts differently
  each time that it is asked, so acting on an unlogged decision cannot pass by luck.
- **A few kinds of fault in each seed.** With all 27 at once, the cluster is down too often for the rare
  pairs to meet. Every hang below needed two kinds or more.
- **Some faults never heal.** Healing everything would have hidden the hangs: the promise is that one
  good worker is enough.

## What it found

The first 300 seeds passed. No seed has given a wrong, partial or duplicate output.

| Seed | What happened | Fix |
|---|---|---|
| 3534 | A task lacked two inputs. When one was repaired it counted as ready, and booked the only slot of a slow worker, so the other repair was never placed | A task stays blocked until every complaint is answered |
| 2752 | A consumer could not reach a holder, which could not reach the store. The consumer was benched, again and again, and the holder could never upload | The second time, the holder stands aside |
| 24747, 26575 | The good worker was benched, and the other's disk was full of something else, so a job was failed as too large | A full disk with no runs on it benches its worker; the last usable worker changes places with a benched one |
| 13389 | A worker was benched, for ever longer, as its old damaged runs were found one by one, and the other's disk was full | A job that has room on no usable worker gets a benched one back |
| 36174 | Five power losses met one split, and its job was failed as if it had crashed them | Only a connection that closes while pings are being answered counts as a crash |
| 1152, 11378 | A paused leader woke and opened an upload for a job that had been cleaned up | Not fixed: no later leader can know of it. It holds no bytes, and the simulator counts these apart |
| 6767 | A leader that slept through its whole term lacked an acknowledged job | The check was wrong: such a leader answers nobody. It now applies to the current leader only |

Seeds name runs of the code at the time; each fix changes what they do.

The simulator missed one fault that a scripted test of the scheduler found. A repair did not overtake
full queues, because a stage that replaced another as a job's only runnable one did not count as new
work. Simulated consumers complain at once, which freed the queues and hid it. It cost time, not a
promise, and the simulator checks only that jobs end.

## The cost of the model

`ModelPoolTest` took 11 minutes of a loaded machine, and 94% of that was the real scheduler: ranking hundreds of jobs ten times a second through nights of hours, and offering
every worker to each urgent job at every step. The scenarios of sharing have splits of 15 s, so they now review once a second and let events wait 90 ms. That only makes
their goals harder to meet, and no assertion changed. It now takes two and a half minutes on such a machine.

## Planted bugs

They are patches, not switches in the product. Three invariants (routing, exact sums, pinned input) lie
in code that the simulator does not run, and their modules' tests catch those.

Two were missed at first or later, and both taught something.

- For invariant 9 we first made the leader count a waiting task as holding its place. One seed in 3,000
  hung, and after later changes none did, since repairs overtake the queue anyway. That bug costs only
  time, so the simulator cannot see it. The patch now makes the task hold a real slot.
- Rounding partial sums was caught by the random aggregates, and then, after the sums had been rewritten,
  it was not. `DoubleSumTest` was added for it.
