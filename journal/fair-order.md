# Jobs run in the order in which fair sharing would end them

## The problem

With weights of 3 and 1 and eight equal jobs each, the first team should end at 67% of the night. It took 1.41 times that, and
[two small changes](shares-and-critical-jobs.md) did not help. The model agreed once it was asked: in an ordinary night some team ended 28 to 50% of the night
after its share would have let it. Any critical job could borrow 40% of the others' work, and a team was owed only from a quarter of its own.

## The rule

Weighted fair queuing (`FairOrder`). A job's place is its team's work up to and including it, less the team's lag, over the team's weight. The order is stable,
since running a job lowers its work and its team's lag alike. One sweep gives each job's *slack*: when sharing would end it, less when its turn does.
Critical jobs go first until some job has used that and 7% more. That job and all before it are then owed. This replaced the owed rule and its hysteresis, the critical
jobs' credit, and the pacing tier. Short jobs and deadlines keep their credits.

## The race

Medians of the model. *Late* is the most by which a team ends after its share allows, in percent of the night.

| | Ten tiers | Fair order |
|---|---|---|
| The small night over its packed time, clean and with losses (9 seeds; 5) | 1.030, 1.223 | 1.029, 1.204 |
| Late | 28, 20 | 4, 8 |
| Small jobs' slowdown, in a burst and spread out | 5.7, 2.1 | 4.5, 2.5 |
| The recorded night on 48 workers, s, clean and with losses (11 seeds; 9) | 32.1, 35.3 | 32.1, 35.2 |
| Late | 50, 42 | 22, 23 |
| Private tables, s, clean and with losses (5 seeds, the first form of the rule) | 63.7, 66.3 | 55.9, 57.7 |

The right-hand column of the first five rows includes the tier for brief stages. Teams are still late in the recorded nights, where crews are confined and shared stages take
time that is in no team's estimate.

On three real workers of a loaded machine the last form gave the heavier team 1.12, 1.15 and 1.05 times its due. A giant job beside a stream of lesser ones took 1.25 times its due in the one run of that form,
which missed 1.15. Earlier forms gave 1.11 and 0.97.

We suspected the giant's estimate, but a trace showed it to be too low, which only helps. The order ends a job at its due with no margin, and then its last stage of milliseconds waited 2 to 3 s for a running task.
A job with under 2% left now pauses others. The heavier team and the giant took 1.14 and 1.10 times their due just before, and 1.01 and 0.84 after. That is one run each, with brief stages pausing others too.

## What each part gained

| Step | The recorded night, clean, s |
|---|---|
| The order alone, with 5% of grace | 33.2 |
| With 12% | 32.4 |
| With no limit on critical jobs, and as late as before | 31.4 |
| 5%, and a critical job's shared stages go before the owed (kept) | 32.3 |
| That, critical from 12% of the time left, and 8% of grace | 31.8. Not kept, since it was tuned on this one night |

- **The order of tiers was only half of the cause.** On real processes four or five jobs ended in the same second. Each worker took only its own splits of a scan
  that others shared, and so ran ahead into later jobs. A split that costs under 2% of its time to fetch now goes to anyone: 1.24 became 1.18.
- **Slack must allow for tasks that are out.** They are billed when they end, and on three workers they were a job and a half. So critical jobs overdrew.
- **A job's last stage waited for seconds** behind other jobs' scans, since with little left it was no longer critical. A job that is nine tenths done now heads the owed,
  and passes the workers' queues: 1.26 became 1.12 and 1.15 on real processes. Three seconds of those 19 go before the heavier team's first job is planned.
- **We expected the flooding tier to become needless.** It stays: a job that is overestimated waits in proportion, and is not timed until it runs.
- **A team's last job needs a head start** of its serial time. Without one, the job beside a flood got 47.4% where it had had 49.5%. With it, and the two changes above, it has 49.5% again. Giving every job that start gained nothing, as they cancel.
