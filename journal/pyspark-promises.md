# PySpark's promises, under faults

`scripts/check-pyspark` records what ten real PySpark programs send and get back while nodes, links and the store fail. A pure function then judges the record.
It was written from the brief and the manual, by someone who had not written the server.

| Promised | How it is tried | Rule |
|---|---|---|
| A write that returns has its whole effect once. One that raises or is interrupted has none | Two sessions race on each of two tables and three partitioned folders, with ten kinds of write. A third reads | `NO_ORDER` |
| A folder with `_SUCCESS` is whole, one object is replaced in one step, and other engines find the same rows | A reader with none of the pool's code | `OUTSIDE_READER` |
| A fault costs only time. A function's error fails only its job | Every error needs a cause in its own call | `FAILURE`, `MISSED_FAILURE` |
| A session keeps its settings, views, variables and functions at any coordinator | Changes such as `total = total + 5`, which a retry would double | `SESSION` |
| A checkpoint never changes, and a cache only after its session's write | Frames of `uuid4`, read again and again | `KEPT_ROWS` |
| Each row counts once, a statement sees one answer of a function, and a result keeps its order | Random keys are joined with their own totals. Results fill several responses | `WRONG_ANSWER` |
| The same seed draws the same | Samples of shuffled rows | `SEED` |
| Every job ends with a majority and a worker, and leaves nothing behind | The run ends with the leader wiped and a worker cut off | `UNFINISHED`, `LEFT_BEHIND`, `NODE_FAILED` |

It does not try restores, upgrades, killed clients, or the sandbox.

## Runs

All had three coordinators and three workers on eight cores of a busy machine, so the counts are small. Odd seeds have a REST catalog.

| Seed | Code | Faults | Writes | Breaches |
|---|---|--:|--:|---|
| 9100 | f3e4be71 | 0 | 43 | `expr("uuid()")` [differed between two uses of a frame](random-values.md#which-columns-name-a-row) |
| 9102 | f3e4be71 | 65 | 60 | The same, twice |
| 9203 | With that mended | 69 | 38 | A query never ended after the leader's disk was wiped, and its upload was gone. That fits what [6320305b](eased-guards.md) mends, which this build lacked. Three programs had no right to create their schemas |
| 9305 | About dce75bc1 | 70 | 70 | The rows of two checkpoints outlasted their session. One program missed the limit of 240 s, and ended 45 s later |
| 9404 | About e23b209c | 66 | 9 | Void: the check's clients did not know that they were remote |
| 9506 | About a871c796 | 79 | 211 | None |
| 9608 | a871c796 | 62 | 50 | None |
| 9305 again | a871c796 | 70 | 80 | None |

`spoil.py` spoilt the record of 9506 in 19 ways, at up to five places each, and every one was caught.

**The checkpoints.** A retry that found its operation's job skipped the edit of the session that the first call had not lived to make. `isCached` could be false for the same reason. e23b209c mends it.

**The late program** had no live job and no thread on a server. The guess was gRPC's pause before it connects again, which grows to two minutes, while the balancer kept offering a dead coordinator.
Nine clients now reconnect within a second, and the balancer leaves out the dead. A review found the latter weaker, so 9305 ran again with the plain rotation, and all ended 112 s after the last faults began. That supports the guess, and does not prove it.

Until 9506 the check did not follow changes of leader, so some faults that were aimed at the leader met a follower.
