# The leader acts on its log, and keeps the log off a job's path where it can

## The problem

A night lasts seconds, and each job passes the log several times: at submission, at each barrier, and
three or four times to commit. Each of those moments is also a place to crash.

## One path for live changes and recovery

A job's driver has no notion of recovery. After any event it looks at the logged state and does what
that calls for, so a new leader is just a leader whose log is not empty. Even a job that was planned a
millisecond ago is loaded from its logged bytes. The test for the commit stops a leader after 0, 1,
2, … effects, and for each count kills it, loses all that was not witnessed, or lets its unfinished
store calls run later. It passed on its first run, as did 15,000 simulator seeds but for one leak: a
paused leader can open an upload after its successor has cleaned up. The host now aborts any upload
that it opened and could not log.

The scheduler deletes runs that it has no stage for, so a new leader holds back everything that
workers say until all plans are loaded: 0.15 to 0.2 s with 12 and 50 jobs.

## What was taken off the path

| Choice | Instead of | Why |
|---|---|---|
| The upload is opened when a job starts | When its layout is known | Saves a store call and a log write at the end, and an output that cannot be written fails the job before its work |
| Work starts once Raft has committed | Once the witness has it | Only clients and the upload need the witness |
| One batch is in flight, and all that comes up meanwhile is the next | Pipelined appends | Ratis does not keep the order of requests that are submitted in-process. A burst of 5,201 jobs, at least seven records each, took about 1,590 entries |
| Ratis does not log its commit index | Its default | That is a second sync for each entry |
| Plans are opaque bytes in the log; over 64 KiB they go to the store | Parsed records | Followers do no planning work. A job over 300,000 files left 1.3 KB in the log and 1 MB in the store, and was acknowledged in 4.7 s |

None of the alternatives was built, so these are reasons, not measured gains.

## Whose upload is it?

A lost reply or a crash leaves an upload whose id was never logged, so every job's end first aborted
all uploads to its key. That also killed another program's. S3 lists an upload's id, initiator and
time, but not its metadata.

| Option | Verdict |
|---|---|
| Abort only logged ids, and rely on a lifecycle rule | Leaves uploads behind on a store without one |
| Tell by initiator or time | Other programs may share the credentials, and clocks jump |
| List before opening, and spare those | A call on every job, and it misses a writer that starts later |
| Sweep only when an id may be missing from the log, and spare uploads that have parts | Chosen |

The last needs two things. The store's client may not silently repeat the call that opens an upload.
And workers may hear of an id only once it is witnessed, or an old disk could forget an upload that has
parts. The witness catches up within 200 ms anyway, so only a shorter job waits for one more write. A
job with no fault now makes no listing at all. A job that does no work took a median of 62 ms before
and 71 ms after, in one run each on a busy machine.

## A commit that the store refuses

The first rule was that a job whose commit is logged fails only if another writer takes its key. With
a policy that denies the completing call, such a job uploaded its output again every 5 s for ever. An
abort that succeeds, followed by a key that is not ours, proves that nothing was or can be published,
so the third refusal now fails the job. One is not enough: S3Proxy can answer 400 to two leaders that
complete one upload at once.

## An upload that the store has damaged

On 558 machines the store answered 503 to every call about one upload, and its job stayed `committing`.

| Option | Verdict |
|---|---|
| Wait for the abort | Safe, and may never end |
| Upload anew at once, and trust `If-None-Match` | The key is free again once the output is consumed, so a late call could publish the old upload too |
| Spoil the old upload by replacing a part | That is another call about it |
| Upload anew once no call to complete it is under way | Chosen |

A leader knows that of its own calls if the store answered them. It cannot know it of an unanswered call or
an earlier leader's, so it then sends no more and waits 15 minutes, the time for which S3 honours a
signature. That is an assumption, since a paused leader may sign later. To publish twice it would also need
the upload to mend between two aborts 5 s apart, and the output to be consumed by then.

The simulator now damages uploads and consumes outputs. It showed that an upload can also be damaged before
its parts are in, and that repairs between tries then hid the run of failures (seed 1628).

## Round trips

Calls to the store on the path of a job with one stage, beside listing and reading its tables:

| Step | Before | Now | Why it stays |
|---|---|---|---|
| Look at the output's key, while the tables are pinned | 1 | 1 | To refuse the submission |
| Witness the submission | 2 | 1 | Promise 3 |
| Open the upload, and witness its id | 3 | 2 | Both overlap the job's work, if it has any |
| Upload a part | 1 | 1 | |
| Witness the decision | 2 | 1 | Or old disks could cancel a published job |
| Complete the upload | 1 | 1 | |
| Witness the success | 2 | 1 | Or old disks could publish it twice |

A barrier costs one Raft append and no call to the store, unless its step is over 64 KiB. Witness writes take
turns, so under load each also waits for the one before it. With 50 ms added to each call to MinIO,
`SELECT 1` took this long from submission to success, as medians of three alternating runs each:

| Clients | `014d02f` | `b8cf59b` |
|---|---|---|
| 1 | 772, 769, 779 ms | 513, 521, 517 ms |
| 8 | 889, 881, 887 ms | 684, 679, 682 ms |

The decision could be witnessed while the upload is completed, if every inherited upload were aborted before
its job could be cancelled. That saves one more, and was not built.

## Measured

With the leader killed twice during the full night (8 workers of 2 slots, local files, a machine at
load 70), every worker had registered with the next leader 1.65 and 1.10 s after the kill, and all 80
answers were right. The report showed no recomputed time, but that proves little: a new leader cannot
tell a first run from a repeat. `CommitTest` counts the tasks at the worker instead.

On small data at 20 jobs a second the leader used about two cores. The largest single part was the
JIT compiler, with a quarter; the loop itself took 1.4 of 33 CPU-seconds. Nothing was worth tuning.

## Wrong guesses

- Success was first reported as soon as Raft had committed it, to save a write to the witness: a leader
  that lost the record would find the object and log success again. On old disks the fault check saw
  a job go from `succeeded` back to `committing`. Had its client deleted the output, the job would have
  published twice. Every end now waits for the witness.
- Setting Ratis's minimum wait between appends to zero looked like a free millisecond. The call ids in
  its log then rose by 128,000 in 14 s towards a follower that was restarting, so the default went
  back. That was not the cause: such bursts happen with the default too. They do not last, and the
  leader used under 15% of a core with a follower paused or dead.
- One sweep at a job's end seemed enough. A request to open an upload stalled for 7 s, was repeated,
  and took effect 2 s after the job had been swept. Such jobs are now swept twice. A change of leader
  between the two sweeps then seemed too rare to matter, but the same stall causes both. So every
  inherited job was swept again, and the next job for its key no longer waits for that. One sweep 30 s later
  still missed a leader that slept for longer. Only a job with no logged upload can have such a call out, so
  those few are now swept for 15 minutes, and the rest not at all.
- A cancelled job's upload was aborted at once. In 1 of 28 cancellations on MinIO a part landed 20 to
  60 ms after the abort, and stayed listed for good. The abort now waits 2 s if parts may be on the way.
  That does nothing for a paused worker: a part held up across the abort stayed in 5 of 5 tries. A slow part
  now asks whether its upload is open before its last bytes, and stayed in 0 of 5.
- Snapshots were first written on Ratis's applying thread, which would stop all commits for as long as
  a month of history takes to encode. They are written aside, and Ratis is told on a later call.
- A profile lived in the leader's memory until the job ended, so a failover blanked the early stages.
  Each step now carries the figures of the stages that led to it.

## Election timeouts

500 to 1,000 ms, as the prototypes advised. Shorter ones would save about half a second of a
failover, but a spurious election costs a whole one. None was seen in the runs above, at loads of 50 to 85.
