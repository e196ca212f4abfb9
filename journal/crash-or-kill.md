# A dying worker says so, and only that is held against a split

## The problem

Lost machines must never use up a job's retries, and a split that kills its worker must not take the pool
down. The leader saw the same thing in both cases: a socket that closed. So five kills from outside that
met one split failed its job, and a change of leader forgot what a deadly split had done.

## Options

| Evidence | Verdict |
|---|---|
| A file that the dying process leaves, read when it restarts | Nothing restarts a worker of `up`, so a deadly split would take them all, unconvicted |
| A control: hold the split idle for a while, and see whether the worker dies anyway | Only a probability, so enough kills still fail a job |
| Run a suspect in a child process | Tells them apart and loses no worker, but inputs and runs live in the worker's memory |
| The JVM's `OnOutOfMemoryError` and `OnError` hooks run a reporter | Chosen: certain, and needs no restart |

Only the last was built. The reporter connects under the worker's name, and answers the leader's greeting
with the cause. Reports go in the pool's tally in the log. The heap and direct memory are capped, so a
split cannot draw the kernel's killer on a machine that has the memory it was said to have.

On one that had not, a job could lose a worker every 32 s and never end.

| Option | Verdict |
|---|---|
| Read the cgroup's count of such kills at the next start | Needs a restart in the same cgroup, which containers and systemd make anew. It would also fail a job for its neighbours' appetite |
| Refuse a `--memory` that the machine cannot give | `up`'s default of 4g would be refused on a laptop |
| Take only what the machine or cgroup has | Chosen: the split spills, and its job succeeds |

## Wrong guesses

- A JVM that is running its hook seemed frozen. After a fatal error its Java threads run on: the worker
  reconnected, the reporter reconnected, and one crash was counted twice. The hook now stops it first.
- One deadly split seemed the case to handle. With a heap of 40 MB every split was deadly: four workers
  died at once, and the retries took the other two. A stage now tries one suspect at a time until one
  succeeds. An independent trial then lost three workers of four to one job, so the last is spared.
- The leader's list of started tasks seemed good enough to say who ran alone. In simulator seed 6089 an
  innocent task ended, a deadly one began, and the worker died before either was reported. A crash is now
  charged only if the worker held nothing else, and a lone task sends the worker's queue back.
