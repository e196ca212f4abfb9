# A late loss costs its replacements' cold start

## The problem

On 220 one-core machines, eleven wiped workers and a killed leader made a night 45.4 s against 34.5. Only 128 slot-seconds were redone.
The month's gather had ended 3.7 s sooner than in the clean night, so the faults cost about 14 s. These are the stages of the last job that came after it.

| Stage | Clean, s | With faults, s | What it waited for |
|---|--:|--:|---|
| Combine | 1.2 | 10.5 | The lost parts of the shared scan and gather, made again one after the other. About 2.5 s of it had no leader: 1.4 for the election, and the rest for loading plans and registering |
| The next two | 7.7 | 7.5 | |
| Aggregate and join | 0.7 | 6.0 | One task that never started. Its twin was made after 5.8 s, and took 0.2 |

The tails do not name the worker of a task that never ends. But those of three other late stages ended on a replacement, after 2.7 to 4.8 s of waiting for input with its core fully busy.
It then ran them several times as slowly as the others. On 450 machines such a task waited 9 s and ran for 3, where a warm worker took 0.4 s in all.
A new JVM shakes hands with every holder in code that is not compiled yet. **So the pool would have been faster had the machines stayed dead.**

## The options

| Option | Verdict |
|---|---|
| **Leave a few new workers unused, unless their share of the backlog outweighs a tenth of a cold start** (`Newcomers`) | Kept. They greet their peers meanwhile. Not being usable also keeps owners' ranges and copies off them, so no reader must greet them |
| Spare them only each stage's last splits, as slow workers are | Not built. Their idle slots would still have queued tasks taken back for them |
| Cheaper handshakes | A cold JVM took about 4 ms of CPU for each of its first 450, and 2.4 ms by the third 450. The profile was flat, with a quarter in checking the certificate. Nothing was changed |
| **Train the caches over TLS** | Kept. They had been trained on plain loopback. A worker's CPU until it joined was 2.0, 2.3, 2.4 and 2.3 s against 2.6, 2.5, 2.7 and 2.6, in turns on a busy machine |

The cold start is taken as 2 s and 15 ms for each peer, which fits the 220 machines. A long night uses a replacement at once, and so does a pool that grows by a fifth.

With the rule, a night with 22 of 450 wiped had no replacement among the last tasks of its slow late stages. It took 1.16 times a clean night, where an earlier pool without the rule gave 1.06.
That pool's clean night had a stage of 16 s, so single runs on different pools show no gain or loss, and the rule has not been timed alone.

## The election

It is 0.7 to 2.1 s on loopback, most often 1.1. A follower could stand as soon as the leader's connection closes, and gain perhaps 0.7 s. That was not built:
a lost machine closes nothing, and two followers that both stand split the vote.
