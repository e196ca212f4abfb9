# A lost coordinator disk begins a new Raft group

## The problem

Raft assumes that a disk never goes back in time. In the prototypes a Ratis member restarted on an
old copy of its folder voted in a leader that lacked 10 of 20 acknowledged writes, and nothing
noticed. A disk cannot tell from inside that it is old, so something outside must remember.

## Options

1. **Marks in the store, and a new id for the member that is behind its mark.** The leader swaps the
   ids with `setConfiguration`; the prototypes did it in 0.3 s. It needs a majority of the old
   configuration. With one coordinator down and another wiped, two of three processes are running and
   the cluster is stuck; with two wiped it is stuck for good. Not built.
2. **The store holds the job log's state as well, and the member begins a new group from it.** Built.
3. **No marks: only have each new leader compare itself with the store.** That is enough for safety,
   and a wiped follower would disturb nobody. But it lets a member vote on an old disk, and leaves
   Ratis to cope with committed entries that vanish. Not built alone; the comparison is kept as a
   second check.

The plan was 1, with 2 added for the loss of a majority. Writing 2 down showed that it is safe at any
time: all that a client has been told is in the witness, and the witness is one line of objects that
a new generation's first entry closes to every earlier leader. So 1 would only have been an
optimisation, with its own joint-consensus and staging cases. The same path now covers the first
start, an old, empty or damaged disk, a changed list of coordinators, and the loss of all disks.

The price is that a wiped *follower* costs a change of leader: a steady client's longest job was 1.7
and 2.0 s (2.7 and 2.9 s in an earlier run), where option 1 should cost it nothing. About a second
of that is Ratis closing. Steps that were logged but not witnessed, at most 200 ms' worth while the
store is healthy, are decided again; their runs have other digests and are dropped.

## The witness's form

One object replaced with `If-Match` would have been simplest, but S3Proxy lets several racing
conditional replacements win. So testimonies are numbered, and written with `If-None-Match`. Each has
the jobs that changed since the last. A job carries the version at which it last changed, so one
function gives a testimony, a Raft snapshot and a new leader's private copy.

Pruning frees old numbers, and a leader that slept through it could write into the gap and
acknowledge a job. A lease would close the gap by trusting clocks. At first each write was followed by a
`HEAD` of the number before it, which pruning removed first. That doubled the cost of every write. Now the
number at which the writer changes is marked and kept, so a sleeper finds its next number taken.
Only a writer's first write, or a repeated one, checks with a listing.
[The round trips](leader-and-commit.md#round-trips) have the figures.

Those two objects for each change of leader were at first kept for good. With one conditional create a
write and no clock they must be, for a sleeper may wait at any of them.

| Option | Verdict |
|---|---|
| Check after every write again | No assumption, and half as long again for a small job on a distant store |
| Keep one for each coordinator's name | A replaced coordinator may still be running under the same name |
| Keep the last 100 | Fails a leader that sleeps through more |
| Keep each for a minute, and have a writer check after 30 s without a write | Fails a leader whose monotonic and wall clocks both stop |
| The last two together | Chosen: both must fail at once. An idle leader pays one listing |

## What went wrong

- **The founder lost every race.** Under a steady stream of jobs the leader always wrote number n + 1
  while the wiped member was still reading n. The log of the first fault run showed the member
  judging its disk again every few milliseconds. It won in the end, by luck. It now first writes a
  marker that tells the others to stop.
- **Two live coordinators of three elected nobody**, once, when the tests ran on two cores. One had
  just joined a generation, and the leader stopped before sending it anything. Ratis does not count
  the vote of a member whose log is empty, its own defence against wiped disks. Every member now
  starts with the generation's base as a snapshot, so none is empty; the marks are the defence.
- **A replaced coordinator that was still running** would have found itself behind the mark of its
  successor, which has its name, and begun a new generation every second. Found by reading.
- **The compaction test passed without a snapshot being sent**, but for one assertion. Ratis purges
  whole segments, and 1,100 small entries never filled one. The test now writes 11 MB.
- Ratis gives followers' match indices without their names. They are paired with the names from a
  second call, made before and after.
- Ratis's client and admin services would tell any local process the group's id. They are refused,
  and the id is derived from the cluster's secret, which authenticates peers on loopback too.

## Checked

`bench/coordinators.py --chaos`, with the state on MinIO and outputs in a local folder. Eight clients
submit and cancel while one to three coordinators at a time are killed, paused, wiped or given an old
copy of their folder. At the end the list of jobs must equal what the clients were told, and the
folder must hold the succeeded jobs' outputs and nothing else.

| Seed | Seconds | Faults | Of them, wiped or old | Generations | Succeeded | Cancelled | Wrong |
|---|---|---|---|---|---|---|---|
| 1 | 240 | 29 | 11 | 9 | 2,213 | 695 | 0 |
| 2 | 300 | 26 | 11 | 8 | 2,620 | 794 | 0 |
| 3 | 150 | 12 | 5 | 4 | 1,831 | 585 | 0 |

The count of old disks is an upper bound: a node's first such fault only saves the copy. In the second
run one leader stepped down saying that it could not use a store that was healthy, probably on waking
from a pause longer than its patience.
