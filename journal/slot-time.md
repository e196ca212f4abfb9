# Workers meter their own time, so a failover loses none

The pool's slot time was logged once a second, and only while jobs ran. A new leader started from the last
entry, so the counts could fall, and `night` hid that with a lower bound.

| Option | Verdict |
|---|---|
| Show only logged figures | Never falls, but still loses up to a second of work and all the leaderless time |
| Log before answering each request | A write for every poll of the UI |
| Log what is booked for each worker; a worker reports its own meter when it registers | Chosen |

The difference between the two is what the old leader had not logged, or nobody saw. Figures that a client
was shown also go with the next batch, so they are durable before its first submission is. The restored
time counts as useful or waiting, since a worker cannot know that its task was a repeat. A worker that dies
together with the leader takes its last second with it.

The night at scale 0.25 on three workers of two slots, commit `f8a7ccf`, on a busy machine:

| Fault | Slots times makespan | Sum of `slot_s` |
|---|---|---|
| None | 140.3 | 140.6 |
| The leader is killed at 4 s | 90.1, 80.4 | 90.6, 80.9 |
